# A shard that fills 44% of its disk cannot be split

Status: open

Seen in the model of [automatic sharding](../sharding.md). No data is lost, and `cluster status` names the shard.

**Cause.** Both halves are rewritten beside the whole, on the same disks.

**Done.** A split also set room aside for another shard's merge, which kept it from starting beside rollback states. Merges now [yield by themselves](merges-fill-the-disk.md), so that is gone, and `SharderTest.aShardIsSplitBesideKeptStates` passes. That was tried only in the model.

**Left.** With room for one half, the planner could split, move that half away, and then have the other rewritten. Lowering its threshold would satisfy the model, but real replicas rewrite both halves at once, and a split cannot be undone. It needs an order of rewrites, and a run on small disks.

**Test.** `SharderTest.aShardThatFillsOverHalfOfItsDisksIsSpreadToo`, which is expected to fail.
