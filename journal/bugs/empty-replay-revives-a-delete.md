# Undoing two loads brings back a deleted triple

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** Two bad replacing loads, then a `DELETE DATA` with no graph. Both loads were undone by the runbook, the newer first. The triple was back. One more later insert hid it.
- **Cause.** The ledger noted a replay only for the stores that it had rows for. The delete had found nothing, so the first replay had none. With no `H replayed` in the stream, the second repair counted the delete as rolled back.
- **Fix.** The patch names the stores that it repairs, and its load is noted for each, with or without rows.
- **Test.** `UndoRunbookTest.aReplayWithNoRowsKeepsTheDeletesThatFoundNothing`.
