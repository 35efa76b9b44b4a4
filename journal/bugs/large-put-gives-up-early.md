# A large PUT to an existing graph gives its store 4 s, not 60

Status: fixed

- **Found by** an independent test of loads and overload.
- **How it showed.** 503 after 4.1 s, once the whole file had been sent, while the store was paused for 15 s.
- **Cause.** Before its commit it asks whether the graph exists, with a query's patience.
- **Fix.** `StoreRetry` now surrounds all the reads before an upload's commit.
- **Test.** `LargeUploadPatienceTest`
