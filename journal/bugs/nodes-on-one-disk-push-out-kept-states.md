# Nodes that share a disk each took a quarter of it for old versions

Status: fixed

- **Found by** an independent test of storage faults, as a sibling of `old-versions-push-out-kept-states`.
- **How it showed.** Several replica processes on a nearly full disk together took so much that kept states were deleted. The files of finished loads, which stay for two minutes, did the same in one run.
- **Cause.** A process knew only its own old versions, and did not count the files of loads as room that will come back.
- **Fix.** `SharedDisk` reads both from the folders of the node and of the nodes beside it. That room counts as free, old versions share one quarter, and finished loads go early on a short disk. A running load still counts as used, or it could never get room. For what cannot be seen, such as a merge or a node in an unrelated folder, a shortage must last three minutes unless the states take twice what is free.
- **Result.** Three nodes on one disk with 2.2 times a state free, and 35 loads into another store: 5093ba66 lost the state on all three, and now all three keep it.
- **Test.** `RollbackCheckpointsTest.aFullDiskEndsOnlyTheStatesBeforeWritesThatChangedLittle`, `SharedDiskTest`, and `GracePeriodTest.theShardsOnOneDiskShareTheQuarter`, which replaces two tests of a set that is gone.
- **Cost.** States may stay three minutes longer. A peer that missed a load on a short disk copies the shard. To a node in an unrelated folder, another's lasting use of the disk is like any other program's; that is [open](unrelated-folders-push-out-kept-states.md).
