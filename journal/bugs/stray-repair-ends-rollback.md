# A store that gave a stray back could not be rolled back to before that

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `rollback` of the default store got "the kept graph now lives in another store". So did one of a store whose stray had been renamed.
- **Cause.** The kept state holds triples of a graph whose name the repair has left with another store.
- **Fix.** They come back as `urn:recovered:STORE:NAME`, in their old store. A graph that was made again elsewhere after its prefix was given up is still refused: the catalog lists the released prefixes. One that 0.2.0 released is not listed, so its graph is renamed too.
- **Rejected.** Leaving the graph out would lose its triples if they had been deleted before the repair, which is when a rollback is wanted. Writing them to the other store would change its content, and their readers.
- **Test.** `GraphHomesTest.aStoreThatGaveAStrayBackCanBeRolledBackToBeforeThat`, `soCanOneWhoseStrayGotAnotherName` and `aGraphThatWasMadeAgainElsewhereStillStopsARollback`
- **Cost.** Such a shard is rebuilt row by row, and not shipped whole.
