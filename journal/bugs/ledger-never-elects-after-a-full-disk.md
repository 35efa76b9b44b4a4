# After an election on a full disk, the ledger never had a leader again

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** All members ran and all disks worked, yet writes got 503 without end, and `/ready` said 200.
- **Cause.** If Ratis cannot save its vote, its election thread ends. The server stays a candidate with no timer, and counts as alive.
- **Fix.** `RaftWatchdog` checks that the thread of the member's role lives. A stranded candidate is asked for a vote in its own name, which makes it a follower again; any other lost thread restarts the member. `/ready` asks for a leader, and a member without one is not ready in `cluster status`.
- **Test.** `LedgerRecoveryTest.membersThatCouldNotSaveTheirVotesElectALeaderOnceTheyCan`, `LostThreadTest`, `ReadyForWritesTest`, `LeaderReachTest.aMemberWithoutALeaderDoesNotCountAsServing`
- **Notes.** Restarting the candidate was rejected: with the old leader dead, the start gate would then wait for it. So was a timeout, which would end sound elections on slow disks. The check relies on the names of Ratis' threads.
