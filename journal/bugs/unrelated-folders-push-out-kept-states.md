# Old versions of a node in an unrelated folder can push out kept states

Status: open

- **Found by** the work on [nodes that share a disk](nodes-on-one-disk-push-out-kept-states.md).
- **How it showed.** Two nodes share a short disk, and their folders are not in the same folder. The old versions of one count as used room for the other, whose states for a rollback go after three minutes of that, or at once if they take twice what is free.
- **Cause.** `SharedDisk` finds other nodes only in the folders beside its own.
- **Fix.** None was tried. Nodes would have to tell each other of their disks and of the room that they will give back.
- **Test.** `KeptStatesTest.soDoTheOldVersionsOfANodeInAnUnrelatedFolder`, expected to fail.
