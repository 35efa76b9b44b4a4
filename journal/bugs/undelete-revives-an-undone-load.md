# An undelete brings back a load that was undone

Status: fixed

- **Found by** tests of the recent fixes.
- **How it showed.** A bad load was followed by a `DELETE WHERE` that removed too much. The load was undone by a rollback, and the delete by `--undelete`. In either order, all of the bad load was back.
- **Cause.** An undelete adds every quad that the delete removed, also those that came only from an earlier write that has since been rolled back. In the other order, the undelete's patch has no header, so the replay copies it as a client's insert.
- **Fix.** The ledger notes an undelete, and [every repair follows one rule](../repairs.md).
- **A failed attempt.** The first form knew a patch by its number of rows. A test showed that a later repair then reversed an undo patch that had been edited, or loaded twice. Such a patch now keeps its rows.
- **What is left.** An undelete that was edited, or loaded after another removal, is a plain write. It keeps the quads that it names, whichever load first added them.
- **Tests.** `UndoRunbookTest.anUndeleteDoesNotReviveAnUndoneLoad`, `aPatchThatIsEditedOrLoadedAgainAfterADeleteOutlastsLaterRepairs`, `anUndeleteThatIsOnlyRepeatedDoesNotReviveAnUndoneLoad`, and `UndoModelTest`.
