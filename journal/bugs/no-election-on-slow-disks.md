# No leader was elected while all members' disks were slow

Status: fixed

- **Found by** reading Ratis, and then shown on three processes whose syncs each took 0.9 s: no leader in 40 s.
- **Cause.** Ratis waits 0.65 s for votes, which voters must first save. Each new try begins a new term, which they must save again.
- **Fix.** A candidate asks a voter that was late for its next vote early, and holds the trial vote back until that is saved (`SlowElection`). Other members leave it ten seconds a term.
- **Result.** With syncs of 0.9 s, 0.3 to 1.5 s, 0.7 to 0.8 s and 2 to 2.5 s, a leader was seen after 7.9, 2.0, 6.1 and 18.5 s, one run each.
- **Test.** `SlowLeaderTest.aLeaderIsElectedWhileAllVotersAreSlowToSaveTheirVotes`
- **Notes.** Longer timeouts were rejected, since they are fixed at a start and would slow every election. So was answering before the vote is saved.
