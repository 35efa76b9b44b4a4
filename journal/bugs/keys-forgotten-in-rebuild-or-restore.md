# A repeated write applied twice after a rebuild or a restore

Status: fixed

- **Found by** the manual, which stated it.
- **How it showed.** A counter rose twice after a rebuild, and a blank node was inserted twice after a restore.
- **Cause.** A rebuild took at most 50,000 keys from the replicas' logs, and none of writes with no shard. A backup had none.
- **Fix.** The nodes of four shards keep the ledger's whole table of keys, and the logs give the newest. Keys come only with proofs of their writes, so no key outlives its write. A backup of all stores has its writes' keys, and a restore posts them after the data.
- **Test.** `LostHistoryTest.everyKeyOutlivesARebuild`, `BackupTest.aWriteInTheBackupIsNotAppliedAgainAfterARestore`. Both failed before the fix.
- **Notes.** It held on a real cluster with 70,000 keys. Three gaps were closed later: [one store](store-restore-forgets-keys.md), [a restore that was cut off](restore-fails-with-data-but-no-keys.md) and [new tokens](keys-end-with-tokens.md). Cost: backup format 3, and 32 bytes a key.
