# An analysis counted the graphs of hidden stores

Status: fixed

- **Found by** a tester of access.
- **How it showed.** `actualRowsIn` of `GRAPH ?g {}` rose with each new graph of a hidden store.
- **Cause.** The candidates for `?g` were all listed graphs.
- **Fix.** They are those of the query's stores, which also decides between probing and scanning.
- **Test.** `HiddenStoreWalkTest.anAnalysisCountsNoHiddenGraphOrMatch`
