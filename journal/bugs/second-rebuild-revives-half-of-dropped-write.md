# A second rebuild brought back half of a write that the first had dropped

Status: fixed

- **Found by** an independent test that followed up leads, on real processes.
- **How it showed.** One replica alone heard that a transfer between two stores had committed. A rebuild without it dropped the transfer, and one store went on. The ledger was lost again, the replica returned, and the next rebuild restored its half alone.
- **Cause.** The first rebuild's gaps were only in the ledger, so the returning replica passed for the furthest.
- **Fix.** Dossiers keep the gaps: it is the first cause of [a bug that the simulation had found](rebuilds-with-waivers-spoil-unacknowledged-writes.md). The script that found it now holds, and the replica sets its folder aside.
- **Test.** `LossScenesTest.aWriteThatARebuildDroppedDoesNotComeBackInOneOfItsStores`
