# A write that only a left-out replica had applied ended up torn, doubled or out of order

Status: fixed

- **Found by** the seeded simulation of lost ledgers; the last row by reading the code.
- **How it showed.** An unacknowledged write was in one store twice, in only one of its two, or out of order, after a rebuild with `--without` or a waiver, and another rebuild.

| Cause | Fix | Test in `RestorationTest` |
|---|---|---|
| A peer took the write from the returning replica under its first version, which used up its staged batch, and then replaced its data by a copy. | The versions before a renumbered commit are a gap, from which no replica takes anything. | `noReplicaTakesARenumberedWrite…` |
| The surviving log had the write on the absent replica's word, and the next rebuild added it again. | The ledger passes over a write whose first version its log includes. | `aWriteThatTheSurvivingLogTook…` |
| The returning replica's log still showed a held write as applied, after a copy had replaced its data. | Only a new version shows that a held write was applied. | `aHeldWriteIsFinishedThough…` |
| One write was proven under its new version and a later one under its first, so they changed places. | The later one gets a new version too. | `aWriteThatIsProvenOnly…` |
| A shard had applied only the first of a lost rebuild's commits, so the others seemed to lie behind it. | They are compared by their first versions. | `aShardThatStoppedAmid…` |

Each test failed without its fix. The last fix needs that commit to be still in a replica's log.
