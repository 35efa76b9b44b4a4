# Replacing a store that has a prefix dropped the copy of another that was down

Status: fixed

- **Found by** an independent test of loads and overload.
- **How it showed.** Look-ups in a dead store, which a copy had answered, got 503 for the rest of the outage.
- **Cause.** Such a replacement clears graphs without naming them. A copy holds all stores merged and cannot do that for one, so it ended, and its successor needs every store.
- **Fix.** The copy in service gives up only that store (`Abandoned`): it lags for good, and every view hides the graphs that have no home or have it for one. A store that gets a name under a prefix of the hidden rows is given up too. Meanwhile the copy is neither lent nor saved.
- **Second part.** An independent test showed that a predicate which the two stores share still failed, since a pattern is read from the copy or from the stores as a whole. So when no successor can be built, the copy clears the hidden graphs by name and extracts those stores again.
- **Test.** `CopyBuildingTest.aDeadStoresCopyOutlastsTheReplacementOfAStoreWithAPrefix` and `andShowsNoneOfTheReplacedGraphsWhoeverGetsTheirNames`
- **Cost.** Until then the copy is read through a filter, as for a limited token, and shared predicates of the dead store fail; for the whole outage if the copy takes over half of its memory. It is still lost if its gateway restarts meanwhile, or missed the commits around the replacement; that is [open](restart-after-replace-drops-dead-stores-copy.md).
