# A revoked token came back with an old ledger

Status: fixed

- **Found by** an independent test of access.
- **How it showed.** The token read data again.
- **Cause.** A revocation left its trace only in the default store, and ignored a failure.
- **Fix.** The leader holds back its answer to any lasting setting until a majority of some shard has noted it. The trace in the default store is gone.
- **Test.** `LostHistoryTest.aSettingIsWitnessedByWhicheverStoreIsUp` and `aSettingThatNoStoreCouldNoteIsNotAcknowledged`. Both failed before the fix.
- **Notes.** Cost: a sync on replica nodes for each token or setting. With every store down the change is in force, but is answered `WRITE_OUTCOME_UNKNOWN`.
