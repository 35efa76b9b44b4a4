# One damaged rollback state spread to every replica

Status: fixed

Found by tests of repairs. One bit was flipped in one replica's state, and the other two were refilled in turn. The rollback then failed for good.

**Cause.** Nothing checked a kept state: not the copy from a peer, and no scrub. A state that a replica lacked was never fetched again.

**Fix.** Downloaded files are checked. `CheckpointScrubber` checks all states after a start, daily, and when a rollback meets damage. It deletes a damaged one, and the backfill fetches missing states like missing changes. A refilled node is ready only after that has run once, so that whoever refills nodes in turn waits for it.

**Tests.** `RollbackCheckpointsTest.aPeersDamagedStateIsNotTakenOver` and `HistoryHandoverTest.aDamagedOrMissingStateIsFetchedAgainUnasked`.

**Cost.** A refilled node votes and answers as early as before, but is ready later. A fetched state shares no files with the replica's own data, so it takes its full size.
