# One write made a returning waived store unreadable

Status: fixed

- **Found by** a tester of the ledger.
- **How it showed.** 503 for good, and the rebuild refused.
- **Cause.** The write was linked after the old last commit, which hid that the replicas were ahead.
- **Fix.** A waived store takes no commit and no incarnation. The leader keeps calling it, and then readmits it or stops for a rebuild.
- **Test.** `LostHistoryTest.aWaivedStoreIsNeitherSkippedNorWrittenUntilItHasConfirmedTheLedger`. It failed on the code before the fix.
