# A delete of nothing gave the graph's name to the deleter's store

Status: fixed

Found by an independent test. After a limited token's `DROP SILENT GRAPH`, the rightful owner got 403, and other data for that graph leaked.

**Cause.** To keep its check of rights valid, the gateway pinned a home for every unlisted graph that a limited token named.

**Fix.** The write carries the stores that it may change, and the writer checks them each time it splits it. Nothing is pinned.

**Test.** `GraphHomesTest.aLimitedTokensDeleteGivesNoNameAHome`, which was written after the fix had landed, and run against release 0.2.0.
