# On a slow network, a node that was seldom asked made all others look slow

**Found** by reading the code, and never seen in a run.

**Cause.** A node's typical time began at 0.4 ms, and crept up by at most a tenth with each answer. Where a round trip takes 3 ms, a node with few answers so looked seven times as fast as the rest. A new holder would have drawn all of a part's requests for some seconds. A mirror, which tables never ask, would have sent its store's queries to the shards for minutes.

**Fix.** As a yardstick for others, a node's typical time is never below its quickest answer.

**Test.** `PartCallTest.aSlowStoreIsLeftForItsMirrorWhicheverHoldersAnswered`.
