# One rule for undoing writes

**Problem.** Each pair of repairs needed a case of its own, and an undelete beside an undone load [revived the load](bugs/undelete-revives-an-undone-load.md) or [emptied the store](bugs/two-undone-replacements-leave-nothing.md).

**The rule.** After a repair, a store holds what the clients' writes would have left without the undone ones. A repair is never copied as a write. It only says which write is undone.

- `StandingWrites` finds those writes from the stream's headers, from the newest back. So the ledger notes an undelete, as it does a rollback and a replay.
- `RepairPatch` begins just before the bad write. If a later repair has undone an earlier write, it goes back to that repair's rollback, whose rows spell the whole store.
- A replay prints the result. An undelete prints the quads of it that the store lacks.

**Patches that the operator has made their own.** Working a patch out anew drops its rows, which is right only if they are what the rule gave.

- A patch ends with its era and a checksum of its rows. The gateway notes an edited patch as such, and does not note another cluster's.
- `RepairLog` finds the patches that were loaded late or again: an undelete after a removal from its store, and a replay after any other write since its rollback. It treats them as edited. A mere repeat is still a repair, so that a retry changes nothing.
- An amended replay's rows stand, and its writes still say which deletes found nothing. If one of those writes is undone, the edits cannot be told from the rest, so `changes` exits 1 and says so.
- An edited undelete's rows stand too. That is exact unless they depend on the write being undone: they hold quads that it added, or lack quads that both it and the undeleted write were meant to remove. `OwnUndeletes` tests for both, and `changes` then exits 1. The way out is to undo the undelete first, which is always exact.

**Tried first.** A count of the rows instead of a checksum, and no test for lateness. A later repair then reversed a corrected value, and the second load of an `undo.rdfp`.

**Not tried.** Printing each earlier patch again, and keeping only the difference as the operator's write. That would also be exact for an amended replay, but repeats the work of every earlier repair.

**Checked** by `UndoModelTest`: random loads, replacements, deletes, drops and `CLEAR NAMED` in one store, undone in any order by all three ways, by plain rollbacks and by second tries, with edited and late undeletes.

**Costs.**

- Three more kinds of note in a commit, at level 3. An undelete travels as a bulk load, however small.
- Every patch's rows are checksummed as they are read.
- An undelete reads the later writes three times, and not twice.
- If an earlier write was undone after the bad one, the repair needs the changes back to that write, and fails with `VERSION_GONE` without them.
