# `split` failed after it had split

Status: fixed

- **Found by** an independent test of the fixes to the operator's tools.
- **How it showed.** With another shard down, `split --shard 0` split, waited 303 s and exited with 1.
- **Cause.** [Our fix](split-of-a-dead-store-succeeds.md) checked one shard first, and then waited for all.
- **Fix.** It checks every shard that it will split before the first, and waits only for the halves.
- **Test.** `OperatorCommandsTest.aShardIsSplitWhileAnotherIsDownButNotHalfOfAStore`
