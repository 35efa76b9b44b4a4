# An undelete brings back a load that was undone

Status: open

- **Found by** a tester of the recent fixes.
- **How it showed.** A bad load was followed by a `DELETE WHERE` that removed too much. The load was undone by a rollback, and the delete by `--undelete`. In either order, all of the bad load was back.
- **Cause.** An undelete adds every quad that the delete removed, also those that came only from an earlier write that has since been rolled back. In the other order, the undelete's patch has no header, so the replay copies it as a client's insert.
- **What is left.** No fix was tried, for lack of time. The cluster must record that a write is an undelete, as it does for a replay, so that a later repair can work it out anew. An undelete must also leave out what only undone writes had added. The runbook now says to use only rollbacks and restores if one of the bad writes is a load.
- **Tests.** `UndoRunbookTest.anUndeleteDoesNotReviveAnUndoneLoad` is expected to fail. `theRollbackOfADeleteDoesNotReviveAnUndoneLoad` shows the way around it.
