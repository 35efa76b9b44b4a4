# A salvage did not save a write that the late keeper had missed

Status: fixed

- **Found by** reading, while [discards](../discarding-a-branch.md) were designed. A test then showed it.
- **How it showed.** Most disks were put back. One keeper and one replica were not, and the replica had an acknowledged write that this keeper had missed. A salvage reported no loss. The write was in neither the export nor a patch, and stayed in `aside/`.
- **Cause.** Once a salvage had any lost log, it took that for all that was lost, and saved no folder by itself.
- **Fix.** Every folder that leaves service gets its own patch, unless a lost log has all its commits and that log's content could be read whole.
- **The same elsewhere.** A node that came back between the export and the load had its folders retired with no patch. The salvage now stops, and asks to be run again.
- **Tests.** `LateNodesTest.aWriteThatTheLateKeeperHadMissedIsSavedToo` and `aDiscardWaitsForASilentReplicaAndNoSalvagePassesOverOneThatReturns`.
