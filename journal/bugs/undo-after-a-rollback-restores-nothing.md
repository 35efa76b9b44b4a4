# After a rollback, undoing an earlier delete brought nothing back

Status: fixed

- **Found by** tests of the operator's tools, on the fix to the undo runbook.
- **How it showed.** A bad delete was followed by an unrelated load, which was rolled back. All three ways of the runbook then exited with 0, and recovered 0 of 3,000 quads.
- **Cause.** The stream showed a rollback as emptying its store, and the repair keeps away what later writes cleared.
- **Fix.** The ledger notes the version that each rollback or restore goes back to. The repair leaves out the writes that it undid, and the rollback itself. It also passes on prefixes that were released later. A write to [two stores](undelete-counts-a-rolled-back-write-to-two-stores.md) needed a further fix.
- **Test.** `UndoRunbookTest.laterWritesThatWereRolledBackKeepNothingAway`.
