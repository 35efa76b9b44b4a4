# An old ledger reused versions under a running gateway

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** The gateway answered at the newest version without three acknowledged writes, and the rebuild refused to run.
- **Cause.** Commits with no shard left no trace, and a gateway compared only numbers.
- **Fix.** Each cold start begins an era with a random name (`Eras`). Answers to readers name it, and a reader of another history objects, which stops the ledger until a rebuild. Commits with no shard are noted by replica nodes before they are acknowledged (`Notary`).
- **Test.** `LedgerFaultsTest.aReaderDoesNotFollowALedgerThatGaveItsVersionsOutAgain`, `RollCallTest.aMarkOfAnotherHistoryIsNotExcusedByItsLowerVersion`. Both failed with the rule taken out.
- **Notes.** Skipping a billion versions at every cold start was not chosen: it would rebuild every serving copy at each restart. Cost: a cold start takes one version, and an update that changes nothing waits for a sync on replica nodes. `LedgerChurnTest` now allows for those versions, exactly.
