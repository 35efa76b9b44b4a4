# The empty file of a failed export emptied a store

Status: fixed

- **Cause.** A replacement took whatever its files held.
- **Fix.** It is refused if any one file, also in a zip, has no statement: one empty file among several loses a part of the store. A restore, whose backup has checksums, and a PUT are exempt.
- **Test.** `StoreLifeTest.aFileWithNoStatementReplacesNothing`
