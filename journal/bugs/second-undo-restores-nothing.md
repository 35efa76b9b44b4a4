# Undoing a second delete brought nothing back

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** Two bad deletes were undone in the order in which they were made. For the second, each way of the runbook exited 0 and brought back none of 3,000 quads.
- **Cause.** The first repair's restore counted as a client's emptying of the store, and its replay, which repeats the second delete, as a later deliberate delete.
- **Fix.** A replay's commit says which writes it makes again. An undelete sees through the pair to those writes. A later replay works the earlier one out anew, without its own bad write. A rollback to just before the bad write counts as an earlier try at the same repair, so the runbook can be begun again after any step.
- **Test.** `UndoRunbookTest.twoBadWritesAreUndoneInEitherOrder`, and `anUndoThatStoppedAfterItsRollbackCanBeRunAgain`.
- **Not chosen.** Dropping the second delete's rows from the replay as it stands. It has only the last row about each quad, so what was added between the two deletes would be lost.
