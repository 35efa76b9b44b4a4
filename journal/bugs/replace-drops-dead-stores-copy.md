# Replacing a store that has a prefix drops the copy of another that is down

Status: open

- **Found by** a tester of loads and overload.
- **How it showed.** Look-ups in a dead store, which a copy had answered, got 503 for the rest of the outage.
- **Cause.** Such a replacement clears graphs without naming them. A copy holds all stores merged and cannot do that for one, so it ends, and its successor needs every store.
- **Fix.** None was built. Serving on with that store marked as behind would show its old graphs to a query that names one, or once one gets another home. Those graphs would have to be hidden in every view, loan and restart of the copy.
- **Test.** `CopyBuildingTest.aDeadStoresCopyOutlastsTheReplacementOfAStoreWithAPrefix`, expected to fail
