# An undo revived a triple that a later template had deleted

Status: fixed

- **Found by** tests of [the fix for deletes that find nothing](undo-revives-what-a-later-write-did-not-find.md).
- **How it showed.** A triple was in two graphs, and one was dropped by mistake. A later `DELETE ... WHERE` that read only other data removed it from the second, and the runbook brought it back in the first.
- **Cause.** A template's triple was noted only if it was found nowhere.
- **Fix.** It is always noted, unless the `WHERE` reads its predicate.
- **Test.** `UndoRunbookTest.aTripleThatALaterWriteDeletedFromEveryGraphStaysAway`.
