# A rebuild rests on one replica, which is then lost

Status: open

- **Found by** the seeded simulation of lost ledgers. Not shown on a real cluster.
- **How it shows.** One replica alone has applied an unacknowledged write, and a rebuild takes its word. That replica is lost before its peers have fetched the write, and the shard then never serves again.
  If the ledger is also lost and rebuilt without that replica, the write is dropped and its idempotency key is kept: a repeat is acknowledged, and not applied.
- **Cause.** A rebuild recorded only the furthest replica's version, and not the commits that lead to it. So the peers could not apply what they had staged, and the dossiers got the key without a proof of its write.
- **Fixed for staged writes.** `Restoration` lists the furthest replica's last commits, as far back as others have only staged them. No message, stored form or rule of the ledger changed.
- **Still open** for a busy gateway's small writes, which are not staged. By the code, it is also open if the shard has a held write, or if an earlier rebuild renumbered that replica's last commit.
- **Tried, and withdrawn.** `LedgerRebuild.strays` surveyed once more, with the version that a majority has applied. `Inventory` offered its own later batches as strays, up to 256 KiB, and replicas whose logs lacked them staged them. Both open tests passed.
  But `RandomFaultsTest` then failed at seed 17 of `FIRST_NODE_LOST`: an unacknowledged write was applied twice. It also does so if the whole fix is turned off from that write on, so the further survey seems only to shift the draws onto another bug. That bug was not traced, and has no test.
  Find it first, then build this again.
- **To avoid it.** After a rebuild, keep every replica's folder until all have caught up.
- **Tests.** In `LossScenesTest`, `aShardOutlivesTheOnlyReplicaThatShowedARebuildItsLastCommit` and `aKeyIsDroppedWithAWriteThatOnlyALeftOutReplicaHad` failed without the fix. `aShardOutlivesItIfThatWriteWasNotStaged` and `aKeyIsDroppedWithSuchAWriteThatWasNotStaged` are expected to fail.
