# Changes and rollback states ended early, even when they were small or the disk had room

Status: fixed

- **Found by** a review of the journal.
- **How it showed.** A load of over a tenth of the disk left the change stream once it was merged, and took all older changes with it. A disk that anything else filled lost all but 16 MiB of changes, and every rollback state.
- **Cause.** Changes had a tenth of the disk and a fifth of its room at most, and neither kind had any least share.
- **Fix.** Each kind keeps a tenth of the disk however full it is, which the nodes on one disk share. Beyond that, changes follow the rule of the states: they may take as much as stays free.
- **Test.** `ChangeLogTest` and `RollbackCheckpointsTest`, on simulated disks.
- **Cost.** A filling disk stops writes up to a fifth of its size earlier.
- **Later.** [Larger histories give way in an order](large-history-gives-way-to-writes.md).
