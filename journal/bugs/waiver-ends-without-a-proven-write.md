# A waived store came back without a write whose key the rebuild had kept

Status: fixed

- **Found by** the seeded simulation of lost ledgers, on further seeds.
- **How it showed.** A write committed just as its store died. An old ledger was rebuilt with `--waive` for that store, which later returned by itself. A repeat of the write was acknowledged and not applied. A write that a query had seen was lost in the same way.
- **Cause.** The other stores' dossiers proved the write, but only a second rebuild reads them, and the store knew of nothing later. That rebuild also read just one node's proofs, which need not be those that the first had read.
- **Fix.** If a rebuild that waives a store finds any proofs, the waiver ends with another. During a waiver a rebuild takes every node's proofs from before it.
- **Test.** `LoneWitnessTest.aWaivedStoreGetsTheWriteThatAnotherProved`, which failed without the fix.
- **Notes.** Comparing a proof with the surviving log's version failed: each cold start takes a version. Cost: such a rebuild reads every node's dossier.
