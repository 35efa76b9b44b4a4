# A query that ran beside a `drop-store` got `STORE_UNREACHABLE`

Status: fixed

- **Found by** a run amid splits and drops of stores, once, with no node down.
- **How it showed.** "shard id 4 is not open". It repeats with a query that computes for seconds on one store and then looks up in another, which is dropped meanwhile.
- **Cause.** Replicas stop a dropped shard at once, and a split one after its grace. They then answered `NOT_READY`, as for a shard that has yet to open. The gateway asked for four seconds, and called the store unreachable.
- **Fix.** For a retired shard that it no longer hosts, a replica answers `VERSION_GONE`. The gateway then [begins the query again](query-fails-when-its-snapshot-is-gone.md) on a new snapshot. One that names its version, or whose answer has begun, still fails.
- **Test.** `DroppedStoreTest.aQueryFromBeforeTheDropHearsThatItsVersionIsGone`. On real processes, the query above got 503 before the fix, and its answer after. The case of a split shard was not run.
