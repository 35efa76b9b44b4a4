# A rebuild rested on one replica, which was then lost

Status: fixed

- **Found by** the seeded simulation of lost ledgers. Not shown on a real cluster.
- **How it showed.** One replica alone had applied an unacknowledged write, and a rebuild took its word. That replica was lost before its peers had fetched the write, and the shard never served again.
  If the ledger was also lost and rebuilt without that replica, the write was dropped and its idempotency key was kept: a repeat was acknowledged, and not applied.
- **Cause.** A rebuild recorded only the furthest replica's version, and not the commits that lead to it. A busy gateway's small writes were not even staged on its peers.
- **Fix.** Replicas that are behind stage what only a minority has applied, and `Restoration` lists those commits, held and renumbered ones too. A replica keeps its log until a majority of its own shard has caught up.
- **Tried, and withdrawn.** A first version surveyed once more, which shifted the simulation's draws onto [another bug](rebuilds-with-waivers-spoil-unacknowledged-writes.md). That one is fixed, and this version needs no further survey.
- **Limits.** A rebuild hands on 32 MiB of such writes in all. It lists no commit across a skip of versions if the surviving log has other commits of that shard there.
- **Tests.** In `LossScenesTest`: the four that begin `aShardOutlives`, the two that begin `aKeyIsDropped`, and `theOnlyReplicaThatHasACommitKeepsItsLog`. Each failed without its fix.
