# After `restore --store`, a repeat was acknowledged though another store lacked the write

Status: fixed

- **Found by** an independent test of the fix that restores one store's keys.
- **How it showed.** A keyed write to two stores fell between their backups. Both were restored, the repeat got 200, and one store never had it.
- **Cause.** A backup of one store did not say that a key's write had others.
- **Fix.** A backup puts the number of the write's stores in the key's fingerprint (`SharedKeys`). The ledger refuses a repeat, and says why, until as many stores have been restored with the key. Running the write would apply a part of it twice.
- **Test.** `BackupKeysTest.aRepeatIsNotAcknowledgedUntilAllItsStoresAreRestored`, which failed without the fix.
- **Not chosen.** Comparing the repeat's stores with the key's: the repeat of a conditional update may touch other stores than its first try, or none.
- **Cost.** Such a restored key tells other content by 32 bits, not 64. One in 67 million fingerprints looks counted already, and is left as it is.
