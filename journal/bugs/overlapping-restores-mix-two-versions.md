# Two restores that overlapped left the union of two versions

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** One stalled, the backup grew, and a second ran. When the first went on, both had exited with 0.
- **Cause.** Only the command checked that the cluster was empty, before it sent anything.
- **Fix.** The gateway checks it too, as a read of the restore's own commit.
- **Test.** `GrowingBackupTest.aRestoreThatAnotherHasOvertakenIsRefused`.
- **Cost.** A client's write during a restore now fails the restore.
