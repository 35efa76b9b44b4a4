# A ledger and keepers that are put back to before a drain start without later writes

Status: open. What should happen is marked as expected to fail in `HandoverScenesTest`.

- **Found by** the design's own model.
- **How it shows.** A store's first shard moves to nodes that already hold other shards. Then the whole ledger and most of the former keepers are put back to before the move, while the new keepers are down. The ledger starts from the old log.
- **What is fixed.** [Gateways now vouch](../high-water-marks.md) for how far the ledger had got, so the start waits for the new keepers. On real processes, 0.4.0 answered without the write. A returning keeper that the old log had no use for was also told to delete its log; it now sets it aside and fences the store.
- **Fixed since.** Gateways that were down or wiped counted as if they agreed. The start now waits for the silent node unless half of them vouch, or all if the ledger has visibly lost entries.
- **What is left.** Those gateways were put back too, or were down during the move, and all that saw it are silent. The store then serves without the later writes until a new keeper returns.
- **Why no node can tell.** Run 1: the disks are copied, the store moves, a write is acknowledged, the power fails, and all but the new keepers start on the copies. Run 2: the power fails at the moment of the copy, and the same nodes stay down. Every running node has the same bytes, and gets the same answers, in both. Run 2 has lost nothing and has every keeper of its stores, so it must start. Waiting would let any dead replica node stop a cluster after a power cut.
- **The promises.** They are made for nodes that crash, pause, restart or are cut off, and no such fault puts a disk back. Run 1 has also lost most of the store's present replicas, where they cover a minority. Even so the write survives, and a salvage brings it back.
- **Tests.** `HighWaterScenesTest`, `LateHeirScenesTest`, and `OldDisksTest`, which salvages the write from real files.
