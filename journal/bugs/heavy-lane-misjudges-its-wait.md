# The heavy lane let in queries that could only time out

Status: fixed

- **Found by** an independent test of load, and a flood of REGEX queries.
- **How it showed.** A query with `timeout=3` waited behind reports that had run for much longer. In a flood, up to 32 waited and timed out together, every 10 s.
- **Cause.** The wait was estimated from the last five runs alone. Waiters that began just before their deadline counted as very quick runs.
- **Fix.** The age of those running counts too, and a run that its deadline cut off counts as its whole timeout.
- **Tests.** `LaneTest.runsThatHaveLastedLongRefuseAWaiterEvenIfNoneHasEnded`, `LaneTest.waitersThatStartedTooLateDoNotMakeTheLaneLookQuick`
