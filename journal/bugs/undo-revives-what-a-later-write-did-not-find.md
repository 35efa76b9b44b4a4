# Undoing a delete revived what a later write meant to remove, but did not find

Status: fixed

- **Found by** the work on [the runbook](undo-runbook-revives-replaced-data.md).
- **How it showed.** After the bad write, a delete with no graph named one of its triples, and the runbook brought that triple back. So it did after a drop, a replacement, a delete or a `CLEAR NAMED` in graphs whose prefix the bad write had released.
- **Cause.** Such a removal reaches no shard, so the change stream had no trace of it.
- **Fix.** From level 2, [the ledger keeps a digest of each](../unplaced-deletes.md), and the repair leaves out the quads that they cover. It also reads the later writes twice, and not three times.
- **Test.** `UndoRunbookTest`, each way of the runbook.
- **Limit.** Past 250,000 such triples in one write, or 8 MiB of digests, `changes` prints the patch, names the last version that it cannot vouch for, and exits 1.
