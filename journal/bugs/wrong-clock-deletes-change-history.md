# A clock that was ahead deleted every replica's changes

Status: fixed

Found by tests of the change stream, with libfaketime. Ten seconds with the time of day a month ahead deleted changes that were a minute old.

**Cause.** A file's age was the time of day less its date. Peers also trusted each other's ages.

**Fix.** `ChangeClock` dates and ages the files. It advances only while the replica runs, and is saved once a minute. A folder from 0.4.0 goes on from its newest file's date, so the files keep their format.

**Test.** `RetainedChangesTest.aTimeOfDayThatJumpsAheadDeletesNone`.

**Cost.** Time that a node is down does not count, so deleted data can stay readable for longer than seven calendar days. Rollback states were already so.
