# Four cancelled rollbacks made a shard refuse the next for two minutes

Status: fixed

- **Found by** reading `PastReadings`, and then shown on real processes.
- **How it showed.** Four clients closed their connections during a rollback of a store with one replica. The next rollback waited ten seconds, and got 429, "too many rollbacks are under way". Three replicas would take twelve.
- **Cause.** A replica keeps four readings of an earlier state open. A rollback that is cancelled, or whose gateway dies, does not end its own, which lapsed only after 120 s.
- **Fix.** A new reading takes the place of the one that has been idle longest, if that is five seconds. A rollback waits ten for a place. A message that ends a reading would not cover a dead gateway.
- **Cost.** Beside four others of the same shard, a rollback that stalls for five seconds begins again on another replica, or fails unapplied.
- **Test.** `PastReadingsTest`.
