# An undelete took back an edit in another store

Status: fixed

- **Found by** tests of the recent fixes. It came with [the rule for repairs](../repairs.md), and was never released.
- **How it showed.** One store was repaired with an edited `later.rdfp`. Then a delete in another store was undone with `--undelete`. It exited 1, and its patch added the old value to the first store.
- **Cause.** An undelete also covers the stores that were repaired after the delete, since a delete that found nothing there may have kept quads out of that repair. It worked the edited replay out anew.
- **Fix.** It leaves out a store that the delete did not touch and that has an amended replay.
- **Test.** `UndoRunbookTest.anUndeleteLeavesAnotherStoresEditedReplayAlone`.
