# Just after a start on a fraction of a core, requests time out (J5)

Status: fixed

- **Found by** the fault checker, in seeds 9403 and 1.
- **Tried.** Eight gateways on five cores, at 800 queries and 80 writes a second with `timeout=5`, new and after all were killed: no timeout and no late refusal, and all were answered after 5 to 10 s.
- **How it showed.** Four gateways, four other nodes and the driver, all on one core, at 600 queries a second. About 220 requests timed out, nearly all in the first seconds after the two starts.
- **Cause.** A loop that is so starved reads requests when they are too old for a quick refusal, and they are let in. Counting that wait (refusals-take-over-a-second) cut late refusals in this run from 1,110 to 230, and raised timeouts to about 900. One run of each, on a busy machine.
- **Fix.** Such a request is refused once it is seen that it cannot end in time: see [late refusals](../late-refusals.md).
- **Two more causes,** from a trace of seed 3 on four cores, where queries of 1 ms waited 10 s for their loop. Between two turns of 1 ms, a starved loop could spend far longer on refusals and other tasks. A turn now lasts as long as that gap, once light fibers have waited for 250 ms. And the wait was read off the eldest fiber, which after a store's pause has only just become ready. The one that has been ready longest now counts too.
- **Effect.** Over 30 s of that seed, those two changes together cut late refusals and timeouts from 86 to 25, and raised the answers from 8,946 to 11,071 (one run each). [Some remain](starved-cluster-refuses-late.md).
- **Tests.** `BriefWorkTest.requestsThatAreReadLateAreRefusedOrEndInTime`; `RunQueueTest.aWaitShowsThoughAnOlderFiberHasJustComeBack` and `fibersThatHaveWaitedForLongGetAsMuchTimeAsTheLoopsOtherWork`
