# An old ledger undid `cluster set`

Status: fixed

- **Found by** an independent test of access.
- **How it showed.** A withdrawn address and origin worked again.
- **Cause.** Settings left no trace outside the ledger.
- **Fix.** As for [old-ledger-revives-token](old-ledger-revives-token.md). Only the right of way and the placement of copies are exempt.
- **Test.** `LostHistoryTest.aSettingIsWitnessedByWhicheverStoreIsUp`. It failed on the code before the fix.
