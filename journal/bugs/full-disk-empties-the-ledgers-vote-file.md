# A full disk emptied `raft-meta`, and intact ledgers were set aside

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** After an election on a full disk and a restart, the ledger waited for an operator, though no log was harmed.
- **Cause.** Ratis renames its draft of the term and vote into place even after a failed write, and cannot start from an empty one. The same stream writes a snapshot's digest, and one damaged digest kept Ratis from ever deleting a snapshot.
- **Fix.** Before Ratis starts, `RaftFiles` gives a lost term a new one, a million above the log's last. Old snapshots are deleted without reading digests.
- **Test.** `LedgerRecoveryTest.emptiedVoteFilesCostNoLogAndBringNoTermBack`, `aDamagedDigestDoesNotKeepOldSnapshots`
- **Notes.** The log's own last term would not do: with five members, an absent leader may hold a later one. Cost: such a member causes one election when it returns.
