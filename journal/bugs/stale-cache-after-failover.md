# The cache served a deleted value after a change of replica

Status: fixed

Found by an independent test of queries. A `LIMIT` query whose replica paused midway was cached, and outlived a write to one of its rows.

**Cause.** A replica reports what it read on its last page. Under a plain `LIMIT` the gateway keeps the rows of the lost replica, which the next may never read.

**Fix.** `ShardCall` gives up the footprint whenever another replica starts afresh.

**Test.** `LostCopyTest.rowsFromALostCopyAreNotCachedOnTheWordOfTheNext`.

**Cost.** Such an answer is not cached.
