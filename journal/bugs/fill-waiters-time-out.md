# Queries that wait for a view's fill time out

Status: fixed

- **Found by** runs of the dashboard benchmark.
- **How it showed.** For half a minute after a cold start or a bulk load, some panels got 504 and not 429.
- **Cause.** A query waits for another's fill before admission weighs it, and only its deadline ends that wait. The test shows this. Whether all of the benchmark's timeouts come from it was not traced.
- **Fix.** `SharedWork` judges its waiters by the age of the work, which is all that tells how long it will take. A newcomer is refused unless it has twice that age left. An older waiter stays until it has an eighth of it left. The wait counts toward admission: see [late refusals](../late-refusals.md).
- **Elsewhere.** Queries that wait for an equal one in the result cache had the same fault, and share the fix.
- **Test.** `ViewsTest.aQueryDoesNotWaitForAFillUntilItsDeadline`
