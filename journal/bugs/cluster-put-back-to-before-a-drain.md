# A ledger and keepers that are put back to before a drain start without later writes

Status: open

- **Found by** the design's own model.
- **How it shows.** A store's first shard moves to nodes that already hold other shards. Then the whole ledger and most of the former keepers are put back to before the move, while the new keepers are down. The ledger starts from the old log.
- **What is fixed.** [Gateways now vouch](../high-water-marks.md) for how far the ledger had got, so the start waits for the new keepers. On real processes, 0.4.0 answered without the write. A returning keeper that the old log had no use for was also told to delete its log; it now sets it aside and fences the store.
- **What is left.** Every gateway that saw the move is put back, wiped or down too. The store then serves without the later writes until a new keeper returns.
- **Why no node can tell.** Take a second run, in which the power fails just before the move and the same nodes stay down. Every running node has the same bytes in both. The second has lost nothing, and must start.
- **The promises.** In the first run, most of the shard's present voters are down, and nothing that runs has kept its disk.
- **What would close it.** Waiting for every replica node at each cold start. Other fault tests forbid that.
- **Tests.** `HighWaterScenesTest`, `LateHeirScenesTest`, and `HandoverScenesTest.aColdStartWaitsForAnHeirThatTheBestLogKnowsForAnotherShard`, expected to fail.
