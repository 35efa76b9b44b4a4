# DROP ALL kept no state when a store's statistics were too low

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** After deletes of triples that were not there, a store with a prefix and 5,000 triples was emptied, and could not be rolled back.
- **Cause.** For a store that is emptied as a whole, the catalog's estimates decided whether the write was bulk. What a write cleared was also never added to what it inserted.
- **Fix.** `Clearings` counts on the replicas, for graphs and whole stores alike, and the writer adds that to the write's own quads.
- **Test.** `BulkWritesTest.emptyingAStoreIsOneByWhatItHoldsWhateverItsStatisticsSay` and `whatAWriteClearsAndWhatItAddsCountTogether`
- **Notes.** A load between the count and the commit was [a further case](load-before-clear-not-counted.md).
