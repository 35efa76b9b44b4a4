# A rollback that was not applied had claimed a prefix

Status: fixed

- **Found by** tests of rights.
- **How it showed.** After `WRITE_NOT_APPLIED`, a writer of another store got 403 for a new graph.
- **Cause.** Each claim was committed by itself, before the rollback.
- **Fix.** The claims are part of the rollback's own record. [Its sibling in large loads](failed-load-claims-prefixes.md) has the same fix.
- **Test.** `GraphHomesTest.onlyARollbackThatIsAppliedClaimsItsPrefixAgain`.
