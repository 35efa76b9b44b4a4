# A forced start trusts a keeper on an old copy of its disk

Status: open. What should happen is marked as expected to fail in `ExcusedNodeScenesTest`.

- **Found by** the design's own model.
- **How it shows.** Keepers a and b have an acknowledged write, and c lags. The ledger is lost, b is down, and a's disk is put back to before the write. After `ledger-rebuild --without b`, the store answers without the write, until b returns and fences it.
- **What is fixed.** [Gateways now vouch](../high-water-marks.md) for how far the ledger had got, so that command is refused. On real processes, 0.4.0 answered without the write.
- **Fixed since.** It was not refused if the gateway was down or wiped, or had lost power within 0.2 s of the write. The mark is now synced first, and a missing gateway must be started or named.
- **What is left.** The gateways were put back too, or the operator names them.
- **Why no node can tell.** Take a second run, in which the power fails just before that write is sent, the ledger is lost and b stays down. Every running node has the same bytes in both runs, and the operator gives the same command. In the second, nothing was lost and only a minority has failed, so the store must serve.
- **The promises.** In the first run, two of three voters have failed at once. They cover a minority, and crashes, pauses, restarts and partitions, none of which puts a disk back.
- **What was done.** The write is not lost: the returning node always fences the store for it, and a salvage keeps both sides' writes.
- **Tests.** `HighWaterScenesTest`, `ExcusedNodeScenesTest.aWriteThatAnOldDiskHidFromAForcedStartIsSalvaged` and `OldDisksTest`.
