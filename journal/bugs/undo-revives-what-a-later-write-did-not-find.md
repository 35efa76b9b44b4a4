# Undoing a delete revives what a later write meant to remove, but did not find

Status: open

- **Found by** the work on [the runbook](undo-runbook-revives-replaced-data.md).
- **How it showed.** After the bad write, a `DELETE DATA` with no graph names one of its triples. The runbook brings that triple back. By reading, so it does after the drop or replacement of a graph whose prefix the bad write had released.
- **Cause.** Such a removal reaches no shard, so the change stream has no trace of it.
- **Fix.** None, and none has been tried. The names of cleared graphs are kept by replicas, which never hear of these. The write would have to send its triples to every store that might have had them.
- **Test.** `UndoRunbookTest.aTripleThatALaterWriteDeletedFromEveryGraphStaysAway`, expected to fail.
