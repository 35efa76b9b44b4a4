# Loads wait for minutes on a filling disk

Status: open

- **Found by** runs of automatic sharding.
- **How it showed.** Loads waited up to 141 s at splits, with no refusal. One into a `--no-copy` store, on a disk of 400 MB, had no answer in 90 s. That wait was not traced, and is taken to be the same.
- **Cause.** The planner holds loads for up to five minutes while a split awaits room, even if nothing is making any. A `--no-copy` store is [no longer moved away](no-copy-store-is-moved-to-other-nodes.md), so it gets there sooner.
- **What was tried.** Nothing yet. A shorter hold lets a shard outgrow the room for its split, so the load should probably be refused.
- **Test.** `SharderTest.noLoadWaitsForMinutesWhileNothingMakesRoom`, expected to fail.
