# A load's folder of changes could lose a file unnoticed

Status: fixed

Suspected by reading the code, and then shown by the test below.

**Cause.** The scrub checked the files that were there, and the backfill asked only whether the folder was.

**Fix.** The scrub compares a folder with what it had when it was measured. The backfill compares it with a peer's listing, which also finds a loss from before a restart.

**Test.** `HistoryHandoverTest.oneDeletedFileOfALoadIsFetchedAgainUnasked`.
