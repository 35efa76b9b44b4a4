# A borrowed copy could be older than a drop or a rebuild

Status: fixed

- **Found by** an independent test of the record, by reading. It was not shown on a cluster.
- **Cause.** A gateway passes on files while they arrive, without a snapshot of its own. Their borrower checked only that no store had been emptied since, so it could keep a dropped store's quads, or commits that a rebuild dropped.
- **Fix.** It makes the same check as for a copy on its own disk, and builds anew if that fails.
- **Test.** `BorrowedPositionTest`
