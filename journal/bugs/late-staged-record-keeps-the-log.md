# A late record of a load kept a replica's log from being trimmed

Status: fixed

Found by reading the code, and then shown by a unit test. A load that was dropped while its files were still being fetched stayed staged in the log.

**Cause.** Its `Staged` record was appended after the record that ended it.

**Fix.** Such a record is followed at once by `Dropped`.

**Test.** `LateStagingTest`.
