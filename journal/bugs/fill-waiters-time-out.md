# Queries that wait for a view's fill time out

Status: open

- **Found by** runs of the dashboard benchmark.
- **How it showed.** For half a minute after a cold start or a bulk load, some panels got 504 and not 429.
- **Cause.** A query waits for another's fill before admission weighs it, and only its deadline ends that wait. The test shows this. Whether all of the benchmark's timeouts come from it was not traced.
- **What was tried.** Nothing yet. A waiter needs an estimate of the fill's remaining time while it is still young enough to refuse.
- **Test.** `ViewsTest.aQueryDoesNotWaitForAFillUntilItsDeadline`, expected to fail.
