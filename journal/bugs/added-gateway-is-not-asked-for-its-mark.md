# A forced start did not ask an added gateway what it had seen

Status: fixed

- **Found by** tests of the changes to the ledger.
- **How it showed.** A store answered without a write that a gateway from `add-gateway` had acknowledged, although that gateway was running.
- **Cause.** A member took the gateways from its own `cluster.json`.
- **Fix.** [Gateways register](../high-water-marks.md) in the ledger's log, which members and keepers hold. For a log from before that, they also introduce themselves while the ledger is down.
- **Tried first.** Asking each node that a log locates and gives no shard. That broke `RebuildTokensTest`, and was taken back.
- **Elsewhere.** A gateway that came late to an outdated ledger took over its lower mark, and one that lost power forgot its last 0.2 s. A mark now only rises, and is synced before a write is acknowledged.
- **Tests.** `HighWaterScenesTest.norIfTheGatewayWasAddedLater` and the next, and `GatewayWitnessTest`.
