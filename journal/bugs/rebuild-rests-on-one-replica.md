# A rebuild rests on one replica, which is then lost

Status: open

- **Found by** the seeded simulation of lost ledgers. Not shown on a real cluster.
- **How it shows.** One replica alone has applied an unacknowledged write, and a rebuild takes its word. That replica is lost before its peers have fetched the write, and the shard then never serves again.
  If the ledger is also lost and rebuilt without that replica, the write is dropped and its idempotency key is kept: a repeat is acknowledged, and not applied.
- **Cause.** A rebuild records only the furthest replica's version, and not the commits that lead to it. So the peers cannot apply what they have staged, and the dossiers get the key without a proof of its write.
- **Tried.** Nothing, for lack of time. The rebuild should start from what a majority has applied, and list the commits after that.
- **To avoid it.** After a rebuild, keep every replica's folder until all have caught up.
- **Tests.** `LossScenesTest.aShardOutlivesTheOnlyReplicaThatShowedARebuildItsLastCommit` and `aKeyIsDroppedWithAWriteThatOnlyALeftOutReplicaHad`, expected to fail.
