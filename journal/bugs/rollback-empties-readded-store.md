# After a rebuild, a rollback emptied a store that had been added again

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** It reported success, and the store was empty.
- **Cause.** The rebuild gave a dropped shard the lost ledger's version, 0.
- **Fix.** The dossiers have the version of each drop. If none does, the rebuild's own version stands for it.
- **Test.** `LostHistoryTest.aRebuildKnowsWhenAStoreWasDropped`. It failed on the code before the fix.
