# A slow ledger turns the refusal of a used key into an unknown outcome

Status: open

- **Found by** a tester of the changes to the ledger.
- **How it showed.** After a pause of a second, a used key with other content got `WRITE_OUTCOME_UNKNOWN` in place of 400. Nothing was applied.
- **Cause.** Every refusal of a commit that was sent twice counts as unknown, since a lost log may hold the first copy.
- **What was tried.** Nothing yet. It needs to be known that the key was taken before either copy was sent.
- **Test.** `DoubtfulUpdateTest.aUsedKeyIsRefusedThoughItsCommitWasSentTwice`, expected to fail.
