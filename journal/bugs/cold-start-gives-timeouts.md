# Just after a start on a fraction of a core, requests time out (J5)

Status: open

- **Found by** the fault checker, in seeds 9403 and 1.
- **Tried.** Eight gateways on five cores, at 800 queries and 80 writes a second with `timeout=5`, new and after all were killed: no timeout and no late refusal, and all were answered after 5 to 10 s.
- **How it showed.** Four gateways, four other nodes and the driver, all on one core, at 600 queries a second. About 220 requests timed out, nearly all in the first seconds after the two starts.
- **Cause.** A loop that is so starved reads requests when they are too old for a quick refusal, and they are let in. Counting that wait (refusals-take-over-a-second) cut late refusals in this run from 1,110 to 230, and raised timeouts to about 900. One run of each, on a busy machine.
- **Why it is open.** Such a request can be neither refused in time nor answered in time.
- **Test.** `BriefWorkTest.requestsThatAreReadLateAreRefusedOrEndInTime`, expected to fail
