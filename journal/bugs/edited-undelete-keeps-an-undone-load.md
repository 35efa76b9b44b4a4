# An undelete that was edited keeps the quads of a load that is undone afterwards

Status: open

- **Found by** the developer who fixed [the case of an unedited patch](undelete-revives-an-undone-load.md).
- **How it shows.** A bad load is followed by a delete of too much. The operator edits a row of `undo.rdfp`, loads it, and then rolls the bad load back. The replay adds all of that load again.
- **Cause.** An edited patch fails its checksum, and is then a plain write. Nothing records which of its rows are the operator's own, so a later repair keeps them all.
- **Tried.** The first form worked such a patch out anew, which reversed the operator's edits. Not tried: comparing its rows with those that were printed, and keeping only the difference.
- **Test.** `UndoRunbookTest.norDoesOneThatWasEdited` is expected to fail.
