# Old versions of a node in an unrelated folder can push out kept states

Status: fixed

- **Found by** the work on [nodes that share a disk](nodes-on-one-disk-push-out-kept-states.md).
- **How it showed.** Two nodes share a short disk, and their folders are not in the same folder. The old versions of one count as used room for the other, whose states for a rollback go after three minutes of that, or at once if they take twice what is free.
- **Cause.** `SharedDisk` finds other nodes only in the folders beside its own.
- **Fix.** Old versions have no part of the disk's reserve, and states allow for what unseen nodes may hold of the rest. [The options and their costs](../keeping-states.md).
- **Test.** `RollbackCheckpointsTest.aFullDiskEndsOnlyTheStatesBeforeWritesThatChangedLittle`
