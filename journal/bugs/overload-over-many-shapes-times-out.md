# Overload that was spread over many shapes gave timeouts

Status: fixed

- **Found by** the work on other fixes, from a known issue that had not been reproduced.
- **How it showed.** Eight gateways sent scans of 200 shapes to one replica, at 2.5 times its capacity with `timeout=5`. 54 of 1,144 timed out, the answered took 4.2 s, and 66 of 870 look-ups were refused.
- **Cause.** The replica judged each fragment apart, and no one of them had many runs.
- **Fix.** A loop with late runs of six fragments is behind with all, and refuses a newcomer that proves to need more than a moment. The same run has no timeout, a median of 1.1 s, and no look-up refused.
- **Test.** `OverloadedStoreTest.aReplicaThatIsBehindWithManyShapesRefusesAnother`
- **Not covered.** Heavy queries of many shapes are still judged only by their gateways' lanes.
