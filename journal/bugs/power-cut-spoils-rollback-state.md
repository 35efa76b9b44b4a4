# A power cut after a bulk write spoiled its rollback state

Status: fixed

Found by a test that watched the syncs with strace. After a simulated cut within two seconds of `load --replace`, `rollback` found an empty manifest on all three replicas.

**Cause.** The state was renamed into place at once and synced later, to spare the commit. The replay trusted the name.

**Fix.** `DurableFiles` writes, syncs, renames and syncs the folder. Every class that did those steps by hand now calls it. That also put right the order in `BulkChanges`, `ChangeParts`, `MemberFolder.rewriteOpenLog`, `RaftFiles`, `TextFiles` and `RunningAges`.

Left without a sync, since losing them costs only work or room: the marks `in-range`, `applied`, `unsure` and `minor`, and the files in `past/`, which every start deletes.

**Tests.** `RollbackCheckpointsTest.aStateIsDurableBeforeItsWriteIsApplied` and `DurableFilesTest`, which see the syncs through the flight recorder.

**Cost.** Applying a bulk write waits for one sync for each of the shard's segments, which are clean, and about six others. It was not timed.
