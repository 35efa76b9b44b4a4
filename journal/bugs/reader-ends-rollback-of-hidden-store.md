# One request of a reader cost other stores their rollback states

Status: fixed

- **Found by** a tester of access.
- **How it showed.** A token for one store sent `Hindsight-Backup` once. For a week, nodes then gave up the rollback states of hidden stores to keep changes for it.
- **Cause.** Any reader could leave a backup's mark.
- **Fix.** Only a reader of every store leaves one, which is the right that a backup of the cluster takes.
- **Cost.** On a filling disk, a `backup --follow --store` with a limited token may need a new base sooner.
- **Test.** `FollowingBackupTest.aReaderOfSomeStoresLeavesNoMark`.
