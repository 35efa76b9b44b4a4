# A burst of heavy queries gets light ones refused

Status: fixed

- **Found by** runs of the benchmark.
- **How it showed.** The first heavy queries had 1,135 light ones refused in two seconds.
- **Cause.** Until a query has computed for 100 ms it counts in its client's backlog. A light query of that client is judged by that wait, though it would go first. The test shows this; the benchmark's run was not traced.
- **Fix.** A loop has two backlogs (`LoopBacklog`). At the door a query is judged by the fibers that have computed for under 10 ms. It is judged by the slower ones only once it is expected, or turns out, to be one of them.
- **What remains.** A query of an unknown shape is light for its first 10 ms. A burst of 100 such had 11 of the same client's 618 look-ups refused, against 14 of 594 before. Another client's are judged by their own turns.
- **Cost.** A slow query is now refused after its parse and snapshot, and not before.
- **Test.** `HeavyBurstTest.andBesideABurstOfThem`
