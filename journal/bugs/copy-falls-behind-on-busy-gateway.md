# A serving copy came late, or fell behind, on a saturated gateway

Status: fixed

- **Found by** `FeatureFaultsTest` [on a slow host](../splits-on-slow-hosts.md), and stack dumps of it on two cores.
- **How it showed.** Sixteen loads stood in line for one copy, for up to 40 s. Their stores lagged in the copy, so queries went to the replicas, which slowed the cluster further.
- **Causes.**
  - A copy takes in one load at a time, and read its segments page by page while it held that turn. Each page was a round trip through two event loops that were full of queries.
  - Each batch of rows was also handed to a virtual thread and back, and both had to wait for a core.
  - On one or two cores, all but one of a first build's threads had a lowered priority, which is meant for work that nothing waits for.
- **Fix.** A segment of up to 2 MiB is fetched whole, in one round trip, before the load takes its turn. A batch that no other thread has begun is read by the one that needs it. A build's threads have the priority of the event loops.
- **Test.** `LentSegmentsTest.aSmallSegmentTakesOneRoundTrip`, `HeadStartTest`, and `WorkersTest.noThreadGivesWayToTheEventLoops`, which can fail only on one or two cores.
