# An undelete that was edited kept the quads of a load that was undone afterwards

Status: fixed

- **Found by** the developer who fixed [the case of an unedited patch](undelete-revives-an-undone-load.md).
- **How it showed.** A bad load was followed by a delete of too much. The operator edited a row of `undo.rdfp`, loaded it, and then rolled the bad load back. The replay added all of that load again. A patch that was loaded late did the same.
- **Cause.** An edited patch was a plain write. Nothing records which of its rows are the operator's own, so a later repair kept them all.
- **Tried first.** Working such a patch out anew reversed the operator's edits.
- **Fix.** The ledger notes an edited undelete too. `OwnUndeletes` refuses to undo a write on which its rows depend, and names the steps that are exact. See [the rule](../repairs.md).
- **Tests.** `UndoRunbookTest`. `UndoModelTest` follows the refusals, and checks that no such patch keeps a quad of an undone write.
