# Automatic sharding moved a `--no-copy` store to another store's node

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** A filling disk was relieved by a full replica on the gateway's node, with no audit line.
- **Cause.** Only gateways knew of the setting. `rebalance` and `drain` chose any node too.
- **Fix.** All three ask `Confinement`, also about mirrors that would follow a move. The list is in the ledger, so planners need no restart. Automatic steps are audited.
- **Test.** `SharderTest.aConfinedStoreGetsNoFurtherNodeUntilItIsReleased`, `aMirrorOfAConfinedStoreKeepsItsHostInPlace`, `BalanceTest`
- **Notes.** Cost: such a store can fill its disks while others have room. `cluster status` then says so.
