# `restore --store` restored no idempotency keys

Status: fixed

- **Found by** the work on keys.
- **How it showed.** A write in the backup applied again when it was repeated in the new cluster.
- **Cause.** Keys were not known by store.
- **Fix.** The ledger keeps each key's stores. A backup says which keys are whose, and a restore of one store posts those.
- **Test.** `BackupKeysTest.oneStoreIsRestoredWithItsOwnKeysAlone`.
- **Notes.** A write to several stores at first [counted as applied](store-restore-swallows-shared-write.md) once any of them was restored. Keys from before ledger format 5 may have no stores. Posting keys takes `admin` on `*`, since a forged one would suppress another's write. Cost: 8 bytes a key; backup format 4.
