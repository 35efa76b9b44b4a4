# A pending revocation spared the root token's running requests

Status: fixed

- **Found by** tests of the changes to the ledger.
- **How it showed.** With most stores down, a revoked root token finished a download, and still read `/metrics`.
- **Cause.** Checks that take no snapshot have a short cut for root, which passed over [pending revocations](token-outlives-a-refused-revocation.md).
- **Fix.** It now looks at them.
- **Test.** `RootTokenTest.aRevocationThatNoStoreCanKeepIsNotAcknowledgedAndItsRepeatEndsEveryRootToken`
