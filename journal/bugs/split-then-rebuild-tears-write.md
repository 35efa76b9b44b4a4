# A split deleted the only proof of a commit

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** Balances of 90 and 100 after a rebuild.
- **Cause.** Only the parent's log said that the other store's staged batch had committed.
- **Fix.** Every replica node's dossier has the commits that some shard has yet to confirm, with the batches of unstaged ones. It is renewed at a node's start, at each change of the layout and before a folder is deleted, which covers drains and refills too.
- **Test.** `LedgerRebuildTest.theProofOfAHalfAppliedWriteOutlivesTheFolderThatHeldIt`. It failed on the code before the fix.
- **Notes.** Keeping the parent folder was not chosen: a drained node is not asked in a rebuild. A dossier has the first 4,096 such commits of a shard.
