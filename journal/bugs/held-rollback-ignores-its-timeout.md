# A rollback waited past its timeout while loads were held

Status: fixed

- **Found by** a test that checked a record of requests during automatic splits.
- **How it showed.** With `timeout=3`, the 504 came after 65 s.
- **Cause.** A load learned of its deadline only at its commit. A rollback sends its files before that, as do large loads and updates.
- **Fix.** Every load is told at its start, and a cancelled request ends the wait too. Like a small load, one with under a minute left does not wait for the hold.
- **Test.** `UndoRunbookTest.aRollbackDoesNotWaitPastItsTimeoutWhileLoadsAreHeld`.
