# The repair of stray graphs took the home of healthy ones

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** After an upgrade, a graph of the default store under another store's prefix read as empty, for good.
- **Cause.** Taking a graph from a store marks that store as surveyed, which lets its listed names give way to other stores' claims. A rebuild lists them again; the repair did not. It was a regression from [our own fix](replace-loses-graph-homes.md).
- **Fix.** The repair's record lists those names again.
- **Test.** `GraphHomesTest.takingAStrayBackLeavesTheOtherGraphsOfThatStoreTheirHome`
- **Notes.** The catalog's rule stays, since old records are replayed.
