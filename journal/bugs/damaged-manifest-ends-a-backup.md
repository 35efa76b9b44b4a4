# A backup with a damaged manifest could never go on

Status: fixed

- **Found by** `RandomBackupTest`, once it damaged every kind of file.
- **How it showed.** With `backup.json` or `SHA256SUMS` damaged or missing, every later `backup` failed, instead of taking a new base.
- **Cause.** The lock, and the check that the folder is of this cluster, read the newest manifest.
- **Fix.** Any whole manifest or head of the folder now vouches for the cluster.
- **Test.** `DamagedBackupTest.aBackupWhoseManifestIsDamagedGetsANewBase`.
