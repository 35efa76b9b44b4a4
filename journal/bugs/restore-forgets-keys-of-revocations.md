# After a restore of one store, a keyed revocation applied twice

Status: fixed

- **Found by** tests of the fixes to backups.
- **How it showed.** Its repeat ended a later token of the same name.
- **Cause.** The first keys from any backup gave the cluster [a new scope](keyed-revocation-skipped-on-standby.md), even those from its own.
- **Fix.** Only another cluster's backup does. A standby gets its scope when it becomes one.
- **Test.** `RestoredKeysTest.aRestoreFromTheClustersOwnBackupKeepsTheKeysOfItsRevocations`.
