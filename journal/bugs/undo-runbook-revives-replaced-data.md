# Undoing a delete revived graphs that later writes had dropped or replaced

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** The runbook, as printed, brought back 3,000 quads that a later PUT and DROP had ruled out. Its other two ways did the same.
- **Cause.** The stream spells a clear as the quads then present, so replaying it misses those that the bad write had taken.
- **Fix.** Replicas keep the names of the graphs that a write clears, after the change, where 0.4.0 does not look. `clears=true` shows them. `changes --undelete` and `--replay-after` use them to make the runbook's patches.
- **Test.** `UndoRunbookTest` runs the commands of the page, and compares with a cluster that never had the bad write.
- **Not chosen.** Having `load` obey such a header: the old `sed` recipe would then clear later writes. Keeping the names in the ledger: frequent PUTs would push out the history of homes, and shorten the stream.
- **Limit.** A write that found nothing to remove leaves no trace: a delete with no graph, or the drop of a graph whose prefix the bad write had released. Writes from before the upgrade [are refused](undelete-revives-graph-dropped-before-upgrade.md).
