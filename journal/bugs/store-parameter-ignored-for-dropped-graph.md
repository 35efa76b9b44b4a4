# Data sent with `store=secret` went to a dropped graph's former store

Status: fixed

Found by an independent test. A reader of the open store saw it.

**Cause.** A dropped name keeps its home, and a mismatch with `store` was refused only under a prefix.

**Fix.** `Homes.forInsert` refuses any other store's graph, unless the write vouches for it. The gateway does so only for a graph that holds a triple, and notes that triple as read.

**Test.** `WriteReachTest.aNewGraphNeverGoesToTheStoreThatItsNameOnceHad`.

Moving the empty name to the new store was not built: serving copies rely on homes that do not change.

**Cost.** A write with `store=` takes a snapshot first, and one look-up for each graph of another store.
