# An analysis showed the rows of one order beside the steps of another

Status: fixed

- **Found by** a tester of answers, on a cluster.
- **How it showed.** On the drug data a step of 68 rows showed 136, and the triangles' rows did not fit their drawing and estimates.
- **Cause.** A side that was read once was counted again for each batch that joined it, since each batch had its own flag. A join that began again took back only the counts of unfinished steps. And the report always listed the planned order, also after a detour across stores.
- **Fix.** The flag belongs to the side that was built, and a restart takes back all counts. `JoinOrders` notes which step most rows took at each place, and the report lists and costs that order. None of it runs outside an analysis. A store does not report the order that it took within one fragment, which would need a new message, so those steps stay as planned; the guide says so.
- **Test.** `AnalysisTest.stepsAreListedInTheOrderThatRan` and `aSideThatSeveralBatchesJoinIsCountedOnce`.
