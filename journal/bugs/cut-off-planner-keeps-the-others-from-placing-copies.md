# A planner that was cut off from the ledger kept the others from placing copies

Status: fixed

- **Found by** a tester of large clusters.
- **How it showed.** With data that did not fit, no copy was ever built, although the second planner reached every node.
- **Cause.** Gateways give their traffic to the first planner that keeps asking, and that one asked before each round that it then failed. Likewise an idle sharder never failed a round, so its planner stayed in charge of store tables.
- **Fix.** After a failed round, a planner asks the gateways again only once it has had a snapshot. The sharder asks the ledger for the layout in every round. A snapshot in every round was ruled out, since an idle planner would then have to keep the whole catalog.
- **Test.** `CutOffLeadersTest.theSecondPlannerPlacesCopiesWhileTheFirstIsCutOff`, which times out without the fix. Its first planner has a ledger that fails at once, and the script of the find ran with a real cut link. The sharder's part has no test.
