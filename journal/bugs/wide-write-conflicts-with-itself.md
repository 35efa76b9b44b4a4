# An upsert into thousands of new graphs conflicted with itself

Status: fixed

- **Found by** tests of the core under faults.
- **How it showed.** 409 on an idle cluster: a graph "got its home during the load".
- **Cause.** The load had given that home itself, in a commit before its own.
- **Fix.** [Homes now commit with their load](refused-load-gives-graphs-homes.md), up to 9 MiB of names.
- **Test.** `GraphHomesTest.anUpsertIntoThousandsOfNewGraphsIsNoConflict`.
