# A new graph went to the store that had just given up its prefix

Status: fixed

Found by an independent test. Straight after a replacement, a graph under the released prefix was listed in the old store.

**Cause.** The write was split under an old catalog, and its record did not say that it relied on a claim.

**Fix.** A record names each store whose homes it relied on. The ledger refuses it if that store was emptied since, and the write is split again.

**Test.** `GraphHomesTest.aPrefixThatWasGivenUpIsFreeAtOnce`.

**Cost.** One more entry in the record for each store in which a write names a graph.
