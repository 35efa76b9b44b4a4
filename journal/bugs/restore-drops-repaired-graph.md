# `restore --store` deleted a graph that the repair had moved

Status: fixed

Found by an independent test of the fix for [replace-loses-graph-homes](replace-loses-graph-homes.md). From a backup taken before the upgrade, it exited with 0 and the graph was gone.

**Cause.** A graph that the manifest gave to another store was left out, though the cluster had it in the store being replaced.

**Fix.** That is refused by name, before anything is written. Such a backup restores into an empty cluster.

**Test.** `GraphHomesTest.aStoreIsNotRestoredOverAGraphThatTheBackupGivesToAnother`.
