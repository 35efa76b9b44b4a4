# A rebuild took one copy of a waived shard for its end

Status: fixed

- **Found by** the seeded simulation of lost ledgers.
- **How it showed.** A node held shards of a waived store and of another. The shard later never caught up, or applied a write twice.
- **Cause.** The rebuild surveyed every folder of the nodes that it asked, and gave the waived shard a history from that one copy.
- **Fix.** Such a copy only proves commits for other shards. A rebuild that has not heard everyone also gives the commits that it finishes new versions, since a later one may find more of them, and two replicas had reached one version by different commits.
- **Test.** `RandomFaultsTest.noLossOfTheLedgerBreaksAPromise`. Twelve of 300 seeds failed before this and the fix to readmissions, and two after.
- **Notes.** Giving every such commit a new version left a shard stuck behind one that the surviving ledger had already; only those past the ledger's version get one.
