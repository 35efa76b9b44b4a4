# Nothing was served while stray graphs could not be repaired

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** With an unrelated store waived at an upgrade, every request got a 503.
- **Cause.** Requests waited for the repair, and the ledger changes no home while a store is waived. A store that was down could not be searched at all.
- **Fix.** A repair that still fails after four seconds is put off, by a setting that also has the common start of the strays' names, if they are known. `LegacyStrayGraphs` then says which names are in doubt: those with no home, and the default store's. Reads are checked pattern by pattern in `LastingReads`, and writes in `Homes`. A name of any other store stays there even if it is empty, since it has been served.
- **Failed attempt.** Counting three failures passed the tests, but on a real upgrade under a waiver each try of a load took a minute. It is no longer tried then.
- **Sibling.** `GET /data?graph=` gave 404 for a graph with no home while a store was waived, without the check that queries make.
- **Test.** `GraphHomesTest.otherStoresAreServedWhileOneCannotBeSearched` and `whileAnotherStoreIsWaivedOnlyNamesLikeTheStraysAreRefused`. `aGatewayThatWaitsForAStoreToSearchSaysWhich` now expects `/ready?stores=any` to pass, and `/ready` to fail.
- **Cost.** While the store is down nobody knows its strays' names, so new graphs and the default store's named graphs cannot be written, nor read by a predicate of that store.
