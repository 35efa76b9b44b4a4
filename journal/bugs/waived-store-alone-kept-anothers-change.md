# A waived store does not bring back what it alone kept of other stores

Status: the drop is fixed, and the write is open

- **Found by** a review that compared `LoneWitnessTest` with its form in 0.3.0.
- **How it shows.** The ledger loses its disks, and a forced start waives the only stores that had kept its last entries. Then they return.
  - An acknowledged `drop-store` of a store that was down stayed undone, and that store served its data. 0.3.0 dropped it again, unless it had been written to since.
  - A write to another store, which was never acknowledged but which a query saw in a serving copy, stays absent. 0.3.0 failed this too.
- **Cause.** A returning keeper fenced only the stores that it keeps. A drop is the one change that is acknowledged without its own store's keepers.

## The drop

- **Fix.** From level 3, a keeper that sets its log aside also fences each store which that log has dropped more often than the new one, and which the new one still has (`LostDrops`). A salvage then empties the store, or keeps it with `--discard`. Writes since the forced start are saved as a patch. A first fix spared a store that had been written to, or was itself waived or fenced, and so left the drop undone for good.
- **Cost.** The keeper replays both logs once, and only if the old one has a lost entry that names a store.
- **Test.** `LostDropScenesTest`, and with real files `LoneWitnessTest`

## Why recovery cannot mend the write

This was once given as a proof that no fix is possible. It shows less, since it takes for granted that a query may see a write which its own store does not hold. [Hiding such a write](../seen-writes.md) would be a fix.

Take two runs. In one, the change reaches only the ledger and store A. In the other, nobody sends it. In both, the ledger then loses its disks, the gateways are lost or put back, A is cut off, and the operator waives A. Every node that runs now has the same disk and gets the same messages in both runs, so it gives the same answers. In the second run it must serve the other store, B, and take its writes, since that is what a waiver is for. So in the first run too, B is served without the change until A returns.

Nor can A's return mend the write. Say that it was `INSERT DATA { X }`, that a query saw X, and that during the waiver `INSERT { Y } WHERE { FILTER NOT EXISTS { X } }` was acknowledged, and a query saw Y without X. No order of the two writes gives both answers, so there is no state to go back to. Applying the old write late could also undo an acknowledged one, if it deletes. It was never acknowledged, so leaving it out keeps the promises. It stays in A's `aside/`.

- **Test.** `LoneWitnessTest.aWriteThatOnlyAnotherStoreKeptIsSetAsideIfThatIsWaived`. `sinceAQuerySawThatWriteItComesBackWithTheWaivedStore` is expected to fail.
