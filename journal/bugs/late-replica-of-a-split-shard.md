# A late replica's lost writes were not saved once its shard had split or moved

Status: fixed

- **Found by** rereading [the fix for late replicas](late-replica-joins-with-other-writes.md).
- **How it showed.** All disks but one replica's were put back, and the cluster went on without it. If its shard had been split when it returned, `salvage` made no patch of its writes. If the shard had moved, nothing was fenced, and the folder counted as one to delete.
- **Cause.** The salvage looked only at folders of live shards. A folder that was merely ahead stayed in place for the export, although a split shard's parts had gone on without it. And only a folder that was opened was checked.
- **Fix.** A split shard's folder that is ahead is set aside, and is compared with that shard's last shared commit, or else with its parts. A folder of a shard that has moved gets the same check before it is handed over. That one rests on the voters' logs, so it sees only commits that both sides still have there, or a folder that is ahead.
- **Later.** [A split that only the lost branch made](lost-split-fences-nothing.md) has its own fix.
- **Tests.** `LostCommitsTest.norOnceItsShardHasBeenSplit` and `norIsItsFolderDeletedOnceItsShardHasMoved`.
