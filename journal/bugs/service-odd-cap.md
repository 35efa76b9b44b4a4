# An endpoint that stopped at 250 rows gave a partial answer

Status: fixed

- **Found by** an independent test of `SERVICE`.
- **How it showed.** A 200, with 250 of 12,345 rows.
- **Cause.** Only round sizes were checked.
- **Fix.** Every answer with rows is checked by a count, or by `OFFSET` if that fails. A higher count is confirmed, since the data may have changed.
- **Test.** `ServiceAsOneCallTest.anyLimitOfTheEndpointIsFound`, `anEndpointThatIsBeingWrittenHasCutNothing`
- **Notes.** It doubles the requests. A body with `RAND` has no steady count, so only round sizes are checked there.
