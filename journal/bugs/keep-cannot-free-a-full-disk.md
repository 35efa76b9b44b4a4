# On a full disk, `backup --keep` never deleted what had expired

Status: fixed. It was in no release.

- **Found by** a tester of backups.
- **How it showed.** A burst of changes filled the disk. Every later run ended with "No space left on device", although most of the folder had expired.
- **Cause.** The folder was trimmed only after a round had been saved.
- **Fix.** A run first deletes what has expired. It checks before that the folder is this cluster's, so that a wrong path still deletes nothing.
- **Test.** `ExpiryFirstTest`.
