# A promotion that failed left no cluster taking writes

Status: fixed

- **Found by** tests of the fixes to backups.
- **How it showed.** The primary had a new store that the standby lacked. `promote` retired it, and then failed.
- **Cause.** The stores were compared only when their writes came.
- **Fix.** They are compared first. The notice of a retirement says how to undo it.
- **Test.** `PromotionTest.aPrimaryIsNotRetiredForAStandbyThatLacksOneOfItsStores`.
- **Left as it is.** Until the handover is done, a retired cluster stays ready and answers queries, so that its changes can be read and it can be put back.
