# A shard that filled 44% of its disk could not be split

Status: fixed

- **Found by** the model of [automatic sharding](../sharding.md). No data was lost, and `cluster status` named the shard.
- **Cause.** Both halves were rewritten at once, beside the whole, on the same disks. A split also set room aside for another shard's merge, though merges [yield by themselves](merges-fill-the-disk.md).
- **Fix.** Where only one half fits, every replica rewrites the same half first. The planner splits such a shard if each crowded replica has a disk of its own to pass that half to. Once the half has left, the other is rewritten. Lowering the planner's threshold alone would have satisfied the model, while real replicas failed both rewrites.
- **Test.** `SharderTest.aShardThatFillsOverHalfOfItsDisksIsSpreadToo` and `aShardWithRoomForOneHalfIsSplitOnlyIfEveryReplicaCanPassItOn`. The order of rewrites needs small disks, and has no test in the suite. It was run once on real processes: two replicas that used 120 of their 200 MiB were split and spread over four nodes in 90 s, while queries and writes went on.
- **The limit that is left.** Past about 60% not even one half fits beside the whole, here or on any disk of that size. Such a shard moves whole once there is a larger disk. With no further node, a split would free no room anyway.
