# A burst of heavy queries gets light ones refused

Status: open

- **Found by** runs of the benchmark.
- **How it showed.** The first heavy queries had 1,135 light ones refused in two seconds.
- **Cause.** Until a query has computed for 100 ms it counts in its client's backlog. A light query of that client is judged by that wait, though it would go first. The test shows this; the benchmark's run was not traced.
- **What was tried.** Nothing yet. At the door a request has not been parsed, so light cannot be told from heavy.
- **Test.** `HeavyBurstTest.andBesideABurstOfThem`, expected to fail.
