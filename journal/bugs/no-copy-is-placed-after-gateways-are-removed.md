# No copy was placed after most gateways were removed

Status: fixed

- **Found by** a tester of large clusters.
- **How it showed.** With three of five gateways removed, no copy was ever built.
- **Cause.** The planner waited for half of its first list to report. It still took their traffic, so they did not choose for themselves either.
- **Fix.** [The list of nodes](../list-of-nodes.md) leaves removed gateways out, and the placer forgets them at once. A planner that most gateways do not answer leaves them their traffic.
- **Test.** `ClusterNodesTest`, `PlacerTest.aRemovedGatewayLosesItsSeatAtOnce`
