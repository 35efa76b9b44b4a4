# A store that took the id of a lost branch's store was fenced

**Found** by the ledger's simulation, with seed 66102656. [A new pace of entries](../lockstep.md) had given every seed another story; the code at fault is older.

**Symptom.** A branch added a store, and a forced start left that branch behind. The next store got the same id. When one of its keepers returned with the old branch's log, it was fenced, although it had lost nothing.

**Cause.** A keeper's old log is also searched for the stores that it keeps only in the running one, since it may have handed them over. That search used the running log's ids.

**Fix.** From level 3, a store that was added after a forced start is not sought in a log that lacks that start. A keeper of a lost store with the same name still fences it.

**Test.** `ReusedStoreIdScenesTest`.
