# A filling disk dropped changes that a backup needed, with no warning

Status: fixed

- **Found by** a review of the journal.
- **How it showed.** The oldest changes of the largest shard were dropped once all took more than was free. A lagging backup got `VERSION_GONE`, while changes that it had saved, and rollback states, stayed.
- **Cause.** History and new writes need the same room, and no replica knew how far a backup had come.
- **A fix that was undone.** b45b962c kept all history, refused loads instead, and gave the operator a command to drop it. A store that is replaced nightly then needed nine times its size, and twelve loads of 20 MB no longer fitted a disk of 400 MB, which failed a fault test.
- **Fix.** History still gives way to writes, but [in an order, and after an alert](../history-on-a-full-disk.md).
- **Tests.** `ChangeLogTest`, `RollbackCheckpointsTest`, `RetainedChangesTest` and `FollowingBackupTest`.
