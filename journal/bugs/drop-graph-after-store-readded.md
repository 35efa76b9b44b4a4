# An acknowledged `DROP GRAPH` dropped nothing

Status: fixed

Found by an independent test. A gateway that had last seen a store as dropped acknowledged the drop of a graph that had since been written there.

**Cause.** The write was split under an old catalog, in which the store had no shards. The ledger noticed an old catalog only through the shards that a record named.

**Fix.** The record says that it took the store to be dropped, and the ledger refuses it if that is no longer so. It is a new kind of entry, so old logs replay as before.

**Test.** `GraphHomesTest.aGatewayThatLastSawAStoreAsDroppedStillDropsItsGraph`.

**Siblings,** tried later on a real cluster. `CLEAR GRAPH` left nothing in five rounds.
