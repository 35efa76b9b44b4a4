# A standby's lost store could not be recreated, and it claimed to hold it

Status: fixed

- **Found by** tests of backups.
- **How it showed.** `drop-store` was refused, and `promote` exited with 0 although queries got 503.
- **Cause.** The ledger refused any drop on a standby. A small step commits with no replica, so the state moved on.
- **Fix.** From level 2 the drop is allowed, and the same change sets the state to no version. The follower refills the standby once the store is back. `/standby` lists stores that have lost their majority; the follower then makes no step, and `standby` and `promote` fail.
- **Test.** `PromotionTest.aStoreThatIsRecreatedIsRefilledAndUntilThenTheStandbyClaimsNothing` and `aStandbyWithAStoreDownDoesNotSayThatItHoldsEverything`.
- **A failed attempt.** The state was first changed in the ledger's rules. Gateways apply each change to their own catalog, so they never saw it. It belongs in `Catalog.apply`.
- **Cost.** All stores are loaded again, not only the lost one.
