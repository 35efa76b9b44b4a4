# One damaged byte in the leader's log kept a follower out

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** A restarted follower never caught up, and nothing was logged.
- **Cause.** Ratis' sender fails on the entry and is restarted without end. A damaged snapshot was offered for ever too.
- **Fix.** The senders see a log that begins after the unreadable entry (`ReadableLog`), so the follower gets a snapshot, written from memory. A leader checks a snapshot that a follower needs, and writes it anew. At a start, damaged log that a snapshot covers is deleted.
- **Test.** `LedgerRecoveryTest.aFollowerCatchesUpPastDamageInTheLeadersLog`, `aLeaderWritesItsDamagedSnapshotAnewForAFollowerThatNeedsIt`, `damageToLogThatASnapshotCoversCostsNothing`
- **Notes.** Restarting the leader was rejected, since with one member down that stops the ledger. Cost: a start reads the log twice.
