# `CREATE GRAPH` ignored `store=` for a name used before

Status: fixed

Found by an independent test. It got 200, and the graph stayed in its former store.

**Cause.** The assignment was skipped for any listed name.

**Fix.** It is always made, so the writer refuses a name of another store, under `SILENT` too.

**Test.** `WriteReachTest.aNewGraphNeverGoesToTheStoreThatItsNameOnceHad` and `aRemovalFromAnotherStoreIsRefused`.
