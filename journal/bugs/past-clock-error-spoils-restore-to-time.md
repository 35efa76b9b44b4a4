# A clock that was once wrong spoiled a backup's times for long after

Status: fixed

- **Found by** tests of operators' tools.
- **How it showed.** After one write that was dated an hour ahead, `restore --to TIME` gave 1 of 22 writes, with exit 0. After one `backup` on a clock a day ahead, the standby and `restore` claimed times that they lacked.
- **Cause.** A restore stopped at the first later date, and the time of a backup's head only ever rose.
- **Fix.** The head takes each run's own time. `TimeCut` checks the first date that it leaves out against all later ones and the head's, and asks for a version if they disagree. The next outside test found a clock that was behind, so it checks the last date that it takes too. Dates alone cannot tell a clock that was ahead from a later one that was behind, so it cannot choose. It costs a reading of the chain's later writes.
- **Test.** `SavedVersionTest.aTimeThatAWrongClockHasSpoiledIsRefused` and `GrowingBackupTest.aTimeFromAClockThatWasAheadIsTakenBack`.
