# The replay of a `CLEAR NAMED` adds a bad load's quads again

Status: open

- **Found by** a tester of the operator's tools.
- **How it showed.** A bad load into the default graph of a store with a prefix, a `CLEAR NAMED`, and then the runbook's rollback and replay leave the load's quads in place.
- **Cause.** That clear empties the store and writes the default graph again, and the replay repeats those rows.
- **What was tried.** [The same clear no longer keeps deleted quads away](clear-named-spoils-an-undo.md). Its rewritten rows cannot be told from the same update's own inserts. Replicas would need a clear of all graphs but one.
- **Test.** `UndoRunbookTest.theReplayOfAClearOfNamedGraphsAddsNothing`, expected to fail.
