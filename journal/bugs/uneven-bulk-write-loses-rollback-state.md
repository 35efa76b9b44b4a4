# A shard that a bulk write hardly touched lost its part of the state

Status: fixed

Found by tests of [the first fix](idle-reloads-push-out-rollback-state.md). In a store of two shards, a load added 3,000 triples of one subject. After 22 idle reloads, the rollback to before it got 404.

**Cause.** Each shard rated a write alone, by its share of the keys. The one without that subject took the write for an idle one. So it also would not have repaired the state, and would have dropped it first on a full disk.

**Fix.** A shard only notes its count. While that does not decide the matter, `ImpactSurvey` asks the store's other shards for theirs, so all come to the same rating.

**Test.** `HistoryHandoverTest.aShardThatABulkWriteLeftAloneKeepsItsStateThroughIdleReloads`.

**Cost.** One small request to each voter of the store, after a write that changed under 2,000 quads of the shard. It needs level 2; until then a shard keeps its last 20 unrated states.
