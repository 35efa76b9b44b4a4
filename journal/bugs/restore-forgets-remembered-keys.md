# A restore forgot up to 250,000 idempotency keys that the backup had

Status: fixed, from level 4

- **Found by** a tester of the ledger, with 2.25 million keyed writes.
- **How it showed.** A repeat that the original cluster refused was applied again by the restored one. It took one key with a future date that fell due between the backup and the restore.
- **Cause.** A backup has 250,000 keys plus such early ones, and a restore gives them twice. The key that had fallen due overflowed the table, and expired. The second pass added it again, which expired the next, and so on through all of them. Each step pushed an old hash out of the expired keys.
- **Fix.** A key that has expired does not come back into a full table. That is a rule of the ledger, so it needs level 4.
- **Test.** `DatedKeysTest.aKeyThatHasFallenDueSinceTheBackupDoesNotPushOutTheOthers`, in which 250,001 keys expired before, and one now.
