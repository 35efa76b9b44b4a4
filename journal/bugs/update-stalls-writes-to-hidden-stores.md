# An update conflicted with, and stalled, writes to a store that it could not read

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** One tenant's slow update ran three times, and then held another's write until it got 504.
- **Cause.** A `ReadSet` did not say which stores its caller may read.
- **Fix.** At level 2 it does, and the ledger and the right of way heed only those. Each store has its own setting for a right of way, since with one in the cluster a tenant still waited for another's. The gate that refuses contended updates goes by the same mask.
- **Test.** `HiddenStoresTest.onlyAVisibleWriteMakesAnUpdateRunAgain`, `aRightOfWayHoldsBackOnlyWritesThatItsOwnerCanSee`, `WriteGateTest`
- **Notes.** The ledger's window of 100,000 keys is still shared. An update that outlasts it, while its own stores are written too, is judged by predicate in all stores, and may run again needlessly.
