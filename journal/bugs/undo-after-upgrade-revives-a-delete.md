# An undo after an upgrade silently revived a triple

Status: fixed

- **Found by** tests of [the fix for deletes that find nothing](undo-revives-what-a-later-write-did-not-find.md).
- **How it showed.** On 0.4.0, a delete with no graph followed the bad write and found nothing. After the upgrade, `--undelete` added its triple, and exited 0.
- **Cause.** Only the present level was checked, and not that of the later writes.
- **Fix.** Versions from before level 2 count as not remembered, so `changes` says so and exits 1. Release 0.4.0 kept nothing from which the right patch could be made.
- **Test.** `UndoRunbookTest.aRepairSaysThatItCannotKnowTheDeletesFromBeforeAnUpgrade`.
