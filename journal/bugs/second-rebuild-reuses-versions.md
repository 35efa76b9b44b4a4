# A second rebuild gave out the first one's versions

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** Both rebuilds resumed at 1000000001, and a gateway missed three writes.
- **Cause.** The skip was counted from the shards' last commits, and a rebuild left no mark.
- **Fix.** A rebuild has the replica nodes note its era and version first, and skips past all marks. The layout's epoch skips too.
- **Test.** `LostHistoryTest.aSecondRebuildSkipsPastTheFirst`. It failed on the code before the fix.
