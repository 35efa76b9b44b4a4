# Two histories each answer without the other's writes until they meet

Status: open. What should happen is marked as expected to fail in `ForcedStartScenesTest`.

- **Found by** the design's own model.
- **How it shows.** A start is forced on one store of three, which takes writes. Then that store is down, the ledger loses its disks, and the two others return. They are a quorum, so the old history starts again, with its tokens, and serving copies answer without the later writes.
- **What is fixed.** [Gateways now vouch](../high-water-marks.md) for how far the ledger had got, so the old history waits for the first store. On real processes, 0.4.0 answered without the write.
- **Fixed since.** Gateways that were down or wiped counted as if they agreed. A ledger that has lost entries now waits for a silent store unless every gateway vouches.
- **What is left.** Every gateway is put back to before the forced start too, or missed it. If the members are put back to just where the other stores are, so that no loss shows, half of the gateways are enough. An operator can also force the second start, which no gateway overrules.
- **Why no node can tell.** Take a second run with no forced start, in which the first store is merely down. Every running node has the same bytes in both. The second has lost only a minority of the stores, and must start.
- **The promises.** They are made for crashes, pauses, restarts and partitions. This takes a forced start, and then old disks under the ledger and the gateways. No acknowledged write is lost: the ledger stops when the histories meet, and [a salvage keeps both sides](salvage-keeps-one-side.md).
- **What would close it.** A ledger could wait for every store at each cold start, since it cannot tell that its disks were put back. One dead store would then need a forced start after any power cut. Other fault tests forbid that.
- **Tests.** `HighWaterScenesTest`, `ForcedStartScenesTest.theWriteOfAForgottenForcedStartIsSalvaged` and `OldDisksTest`.
