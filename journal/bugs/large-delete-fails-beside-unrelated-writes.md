# A large deleting load failed on its second attempt

Status: fixed

- **Found by** tests of the changes to queries and files, on the first fix.
- **How it showed.** Deleting 600,000 triples beside inserts of the same predicate got 500, and the log spoke of a damaged scratch file. Nothing was applied.
- **Cause.** `LastRows` wrote where its last read had ended. Only the new search for a deletion's graphs adds rows after reading.
- **Fix.** It seeks before each write.
- **Test.** `PatchTest.rowsCanBeAddedAfterADrain`.
