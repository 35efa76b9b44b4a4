# The first `backup --keep` deleted a chain under a running restore

Status: fixed. It was in no release.

- **Found by** a tester of backups.
- **How it showed.** A restore of an old version ended with "no such file", in a folder that had never been trimmed.
- **Cause.** Only a trim made the file that readers lock, and a reader that found none took no lock.
- **Fix.** The reader makes it, with the owner of the backup's own lock. Locking a byte of that other file was ruled out: a backup of 0.6.0 holds all of it, and closing a second channel to it would drop the writer's lock.
- **Not covered.** A reader of 0.6.0, or one that sees the folder read-only before its first trim.
- **Test.** `RetentionTest.aReaderIsHeededThoughTheFolderHasNeverBeenTrimmed`.
