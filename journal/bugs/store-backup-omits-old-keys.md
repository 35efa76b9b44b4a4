# A backup or restore of one store left out the keys from before an upgrade

Status: fixed

- **Found by** reading the code.
- **How it showed.** Every store was restored, one by one. The repeat of a write from before the upgrade applied again.
- **Cause.** Earlier releases did not record a key's stores, so it went with none.
- **Fix.** Such a key counts as [one of a write to all stores](store-restore-swallows-shared-write.md): its repeat is refused until all are restored, and then answered.
- **Test.** `BackupKeysTest.keysWhoseStoresAreNotKnownGoWithEveryStore`, which failed without the fix.
- **Notes.** `restore --store` into the same cluster keeps the keys of the later writes that it replaces. That is meant: they have applied once, and a late repeat must not undo the restore. `aWriteThatARestoreHasReplacedIsNotAppliedAgain` shows it.
