# A restore pushed out the newest idempotency keys

Status: fixed

- **Found by** an independent test of the HTTP interface.
- **How it showed.** With 250,000 keys in the ledger, `restore --store a` made it forget the keys of the newest writes to store b, whose repeats then applied twice.
- **Cause.** Restored keys went into the one table as its newest. Each pushed out the oldest, which was the backup's next key, and so on up to the keys made since the backup.
- **Fix.** Restored keys have a table and a limit of their own, and go once 250,000 keyed writes have followed them. The gateway marks them by a negative version, which earlier releases never logged, so old entries replay as before. The mark goes through snapshots, dossiers and a rebuild. A backup takes the cluster's own keys first.
- **Test.** `BackupKeysTest.restoredKeysPushOutNoneOfTheClustersOwn`, `SettledWritesTest`
- **Not chosen.** Adding only as many as there is room for drops the keys of another cluster's backup, and still has later writes push out own keys early.
- **Cost.** The ledger may hold twice as many keys. No format's number was raised, since all earlier data reads as it did; going back to an earlier build takes a backup, as ever. Past 250,000 restored keys, the ones restored first go, whatever the age of their writes.
