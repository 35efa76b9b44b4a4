# A forced start overlooked replicas that were ahead in shards which it did not know

Status: fixed

- **Found by** tests of recovery, in the [earlier fix](forced-start-ignores-a-replica-that-is-ahead.md).
- **How it showed.** The lost entries had split the store before writing to it. Nothing was fenced, and the store answered without acknowledged rows that running replicas had.
- **Cause.** The start looked only at the shards and nodes of its own layout. A report gave no store for any other folder.
- **Fix.** From level 2, a report names each folder's store. One with a commit past the log's last version fences that store, whichever shard or node it is on.
- **Test.** The second row of `ExcusedNodeScenesTest.aReplicaThatIsAheadOfTheForcedStartFencesItsStoreAtOnce`, which failed before the fix.
