# Undoing two bad writes, the older first, leaves the store empty

Status: open

It is fixed for two replacements, and open for an undelete.

- **Found by** a tester of the recent fixes.
- **How it showed.** A bad `load --replace` or `DELETE WHERE`, and then a bad `load --replace`, were undone by the runbook in that order. Every step exited 0, and the store was empty.
- **Cause, for two replacements.** The second repair works the first one's replay out anew. That began by deleting what later writes would have deleted, and still counted the write that was being undone among them.
- **Fix.** `RepairPatch.replayWithout` leaves the undone writes out there too.
- **Cause, for an undelete.** Its patch rightly omits the quads that the later replacement would have removed. It is loaded as a plain write, so nothing works it out anew when that replacement is undone. The tester also saw single quads lost so, which a later bad load had named.
- **What is left.** No fix was tried, for lack of time. It needs the same header as [its sibling](undelete-revives-an-undone-load.md). The runbook now says to undo the newest write first, with rollbacks or restores.
- **Tests.** `UndoRunbookTest.twoBadReplacementsAreUndoneInEitherOrder`, and `aDeleteAndThenALaterReplacementAreUndone`, which is expected to fail.
