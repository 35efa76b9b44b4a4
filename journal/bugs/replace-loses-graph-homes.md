# Replacing a store left its graphs without a home

Status: fixed

Found by an independent test. After a replacement with thousands of predicates under a claimed prefix, `GRAPH <g>` found nothing and `DROP GRAPH` dropped nothing.

**Cause.** Emptying gave up the store's claims. The load renewed them only if its graphs' names passed 256 KiB, but left the names out of its record if names and predicates together did.

**Fix.** Every graph that gets quads, of a small write or a load, passes `SplitWrite.homeForInsert`, which renews its claim if the write empties its store. A record also says which stores' homes it relied on, so a load that loses a race with `DROP ALL` is split again.

**Test.** `GraphHomesTest.aPrefixThatIsStillUsedOutlastsAReplacementAndARollback`.

**Folders that have the fault.** `StrayGraphs` reads, once, each store that 0.2.0 emptied, and lists the graphs that it finds without a home. Triples that later went to the default store under such a name are moved to join it.
If someone has since filled that name in a third store, either move would show data to new readers. The gateway then logs the name, and repairs it at a later start, once that graph is empty.
The test is `GraphHomesTest.graphsThatAnEarlierReleaseLeftWithoutAHomeComeBackAtTheNextStart`.
At first only `/ready` waited for this. A real upgrade showed that `cluster up` asks the node's status instead, and one query came too early; that waits too now.

**Siblings,** tried later on a real cluster. The graphs stay readable after a rollback, a `restore --store` and a large update.
