# Undoing a delete revived a graph whose drop an earlier repair had replayed

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** A bad load was undone by a rollback and a replay, and then an older bad delete. A graph that had been dropped after both had its 3,000 quads again.
- **Cause.** The drop counted as rolled back, and its replay was only the quads that it had found.
- **Fix.** [A replay says which writes it makes again](second-undo-restores-nothing.md), and their clears count.
- **Test.** `UndoRunbookTest.twoBadWritesAreUndoneInEitherOrder`.
