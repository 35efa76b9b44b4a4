# A revocation that was repeated until it gave 404 came undone

Status: fixed

- **Found by** an independent test that checked a record of requests.
- **How it showed.** With every store down it gave 503, and then 404. An old ledger then served the token.
- **Cause.** The 404 came from a snapshot, which no store need have noted.
- **Fix.** The 404 waits for a change that stores must note.
- **Test.** `LostHistoryTest.aRepeatedRevocationIsNotDoneUntilAStoreHasNotedIt`.
- **Notes.** Cost: such a 404 takes a version.
