# A forced start does not ask an added gateway what it has seen

Status: open

- **Found by** a tester of the changes to the ledger.
- **How it showed.** A store answered without a write that a gateway from `add-gateway` had acknowledged, although that gateway was running.
- **Cause.** A member takes the gateways from its own `cluster.json`.
- **What was tried.** Members also asked each node that a heard log locates and gives no shard. The case then held on real processes, but all of `RebuildTokensTest` failed, probably since nodes that never started were awaited as gateways. It was taken back. Gateways should introduce themselves, as replicas do.
- **Test.** `HighWaterScenesTest.norIfTheGatewayWasAddedLater`, expected to fail.
