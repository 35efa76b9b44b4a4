# Loads waited for minutes on a filling disk

Status: fixed

- **Found by** runs of automatic sharding.
- **How it showed.** Loads waited up to 141 s at splits, with no refusal. One into a `--no-copy` store, on a disk of 400 MB, had no answer in 90 s.
- **Cause.** A trace of that run showed two holds. The first lasted 65 s, until the split shard was deleted. The second awaited room for the next split, with 138 MB of data, 178 MB of kept states and nothing under way. The planner took it that kept states would give way to half of the room, but they had given way as far as they would. Any hold could last five minutes, and one could follow another with no gap.
- **Fix.** What is still kept no longer counts as room to come. A hold ends after 80 s unless a move or a rewrite is under way on that disk. And a load that has waited for 75 s may send 64 MiB before it waits again. Refusing the load was rejected, since the disk still had room for it.
- **Test.** `SharderTest.noLoadWaitsForMinutesWhileNothingMakesRoom` and `noLoadWaitsForKeptStatesThatHaveNotGivenWay`; `LoadAcrossSplitTest.aSmallLoadDoesNotWaitThroughOneHoldAfterAnother`.
- **Cost.** While a dead voter holds up a split, loads go on sooner, so a shard can outgrow the room for it sooner. A large load still creeps while a large shard is moved or rewritten.
