# A write just after an upgrade was undone by the repair of stray graphs

Status: fixed

Found by an independent test of the fix for [replace-loses-graph-homes](replace-loses-graph-homes.md). A PUT to a graph that had no home yet got 201, and the repair then gave it its old triples back.

**Cause.** Only the first gateway's readiness waited for the repair, and requests were served all the same.

**Fix.** On every gateway, requests for data wait until the catalog says that each store has been searched, and get `NOT_READY` after 20 s.

**Test.** `GraphHomesTest.graphsThatAnEarlierReleaseLeftWithoutAHomeComeBackAtTheNextStart`.

**Cost.** While a store that must be searched is down, the upgraded cluster serves no data. A limit of ten minutes was tried, and left the fault open after it.

The first try never let requests through: moving a graph counts as emptying the store that it leaves, which made that a store to search.
