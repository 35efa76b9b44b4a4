# An undelete counted a rolled-back write if that had changed another store too

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** None of 3,000 quads came back.
- **Cause.** Rows name no store, so a write counted unless all its stores had been taken back.
- **Fix.** The later writes are read and judged store by store.
- **Test.** `UndoRunbookTest.laterWritesThatWereRolledBackKeepNothingAway`.
