# Undoing two bad writes, the older first, leaves the store empty

Status: fixed

- **Found by** tests of the recent fixes.
- **How it showed.** A bad `load --replace` or `DELETE WHERE`, and then a bad `load --replace`, were undone by the runbook in that order. Every step exited 0, and the store was empty.
- **Cause, for two replacements.** The second repair works the first one's replay out anew. That began by deleting what later writes would have deleted, and still counted the write that was being undone among them.
- **Fix.** `RepairPatch` leaves the undone writes out there too.
- **Cause, for an undelete.** Its patch rightly omits the quads that the later replacement would have removed. It was loaded as a plain write, so nothing worked it out anew when that replacement was undone. The outside test also saw single quads lost so, which a later bad load had named.
- **Fix, for an undelete.** The ledger notes an undelete, and [every repair follows one rule](../repairs.md).
- **Tests.** `UndoRunbookTest.twoBadReplacementsAreUndoneInEitherOrder`, and `aDeleteAndThenALaterReplacementAreUndone`, and `UndoModelTest`.
