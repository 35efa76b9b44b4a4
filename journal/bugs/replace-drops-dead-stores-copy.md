# Replacing a store that has a prefix dropped the copy of another that was down

Status: fixed

- **Found by** a tester of loads and overload.
- **How it showed.** Look-ups in a dead store, which a copy had answered, got 503 for the rest of the outage.
- **Cause.** Such a replacement clears graphs without naming them. A copy holds all stores merged and cannot do that for one, so it ended, and its successor needs every store.
- **Fix.** The copy in service gives up only that store (`Abandoned`): it lags for good, and every view hides the graphs that have no home or have it for one. A store that gets a name under a prefix of the hidden rows is given up too. Such a copy is neither lent nor saved.
- **Test.** `CopyBuildingTest.aDeadStoresCopyOutlastsTheReplacementOfAStoreWithAPrefix` and `andShowsNoneOfTheReplacedGraphsWhoeverGetsTheirNames`
- **Cost.** Until it has a successor, the copy is read through a filter, as for a limited token. It is still lost if its gateway restarts meanwhile, or missed the commits around the replacement.
