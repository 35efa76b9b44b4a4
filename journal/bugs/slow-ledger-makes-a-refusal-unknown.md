# A slow ledger turned the refusal of a used key into an unknown outcome

Status: fixed

- **Found by** tests of the changes to the ledger.
- **How it showed.** After a pause of a second, a used key with other content got `WRITE_OUTCOME_UNKNOWN` in place of 400. Nothing was applied.
- **Cause.** Every refusal of a commit that was sent twice counted as unknown, since a lost log may hold the first copy.
- **Fix.** If the key was taken at or before the version at which the write began, any log with a copy of the write has the key before it. The ledger then refuses as `KEY_USED`, which the sender takes as final. A key that a rival took meanwhile still gives an unknown outcome, rightly.
- **Test.** `DoubtfulUpdateTest.aUsedKeyIsRefusedThoughItsCommitWasSentTwice`
