# A burst of SERVICE queries on an idle gateway is partly refused

Status: fixed

- **Found by** an independent test of the overload fixes.
- **How it showed.** Of 64 queries at once with `timeout=40`, each reading 1.4 MB from an endpoint, 20 to 24 got 429. Release 0.2.0 refused 0 to 3.
- **Cause.** Two changes since that release. The check for lone surrogates, a stream of code points, took a third of the gateway's profile. And a lane refused waiters after 0.6 s, not 0.7, even when the burst was nearly over.
- **Fix.** The check is a plain loop. A waiter whose time is up stays if a newcomer would now be promised its place.
- **Not enough.** With only the quicker check, the first three bursts still lost 13 to 23.
- **Wrong guess.** The memory that solutions are charged. All refusals came from the lane.
- **Test.** `LaneTest.theEndOfABurstOfPatientRequestsIsNotRefused`. `JsonResultReaderTest` holds the check to its meaning; no test times it.
- **Cost.** A few more requests may wait for over 0.6 s, within the same bound as other promised ones.
