# A growing backup never noticed changed bytes

Status: fixed

- **Found by** a review of the journal.
- **How it showed.** A backup with a flipped bit went on growing, and nothing after that bit could be restored.
- **Cause.** Each round checked only the lengths of files.
- **Fix.** Each run verifies the newest base and all its changes, and takes a new base at any damage. `--follow` does so in the background, for a fiftieth of the time. It checks the last file apart, since a standby needs that one next.
- **Test.** `DamagedBackupTest.aBackupThatFindsChangedBytesTakesANewBase`.
- **Cost.** A run that adds one write reads the whole newest chain.
- **Ruled out.** The versions between a backup's last round and the base after a gap cannot be restored. Their writes are in that base, or were deleted for good with their store, and `restore` refuses those versions by name. A standby empties a store that its primary drops because it must equal its primary; the backup keeps the earlier versions.
