# One write made a returning waived store unreadable

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** 503 for good, and the rebuild refused.
- **Cause.** The write was linked after the old last commit, which hid that the replicas were ahead.
- **Fix.** A waived store takes no commit and no incarnation. The leader keeps calling it, and then readmits it or stops for a rebuild. An independent test then showed that a graph of the waived store could get a second home, and that its last keys were lost. So no graph gets a home meanwhile, and a rebuild reads all keys from the log of a shard that has had no commit since the last skip. The second has only a script outside the suite.
- **Test.** `LostHistoryTest.aWaivedStoreIsNeitherSkippedNorWrittenUntilItHasConfirmedTheLedger`. It failed on the code before the fix.
