# A forced start ignored a replica that was ahead of its log

Status: fixed

- **Found by** reading, beside the [empty keeper](forced-start-trusts-an-empty-node.md).
- **How it showed.** A running replica reported an acknowledged commit that no heard keeper had. The forced start went on, the replica gave the commit up, and the store answered without it.
- **Cause.** Only keepers' logs could fence a store.
- **Fix.** The forced start's first entry also fences each store with such a replica. Mirrors do not count, since they apply a commit before its store holds it.
- **A false alarm.** In storm 803495, a lost split had left a folder whose id a new store then took. Its commit passed for one that the log lacked, and held up a plain cold start. A commit from before a forced start is now never of a shard made after it. `ForcedStartScenesTest.norDoesALostSplitsFolder…` failed before that.
- **Test.** `ExcusedNodeScenesTest.aReplicaThatIsAheadOfTheForcedStartFencesItsStoreAtOnce`, which failed before the fix. `SalvageTest.aShardWhoseReplicasAllAbsorbed…` recovers the data.
