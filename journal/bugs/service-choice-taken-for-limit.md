# An endpoint that chose other rows each time was taken to have cut its answer

Status: fixed

- **Found by** the differential test, once it drew `SERVICE`: twice in about 11,000 such queries.
- **How it showed.** With keys and a body such as `SELECT … OFFSET 1`, the query failed as cut short. Under `SILENT` it gave the rows of a failed call.
- **Cause.** The count after an answer is another evaluation. Two higher counts around one answer that was no longer were proof of a limit, and only `RAND` was excepted.
- **Fix.** For any body that chooses, that must hold ten times over. This replaces the exception for `RAND`, which missed limits of odd sizes.
- **Test.** `ServiceAsOneCallTest.aChoiceThatJoinsMoreRowsAnotherTimeIsNoLimitOfTheEndpoint`, and `DifferentialTest`
- **Cost.** Such a body that really is cut is asked for ten more times before it counts as cut.
