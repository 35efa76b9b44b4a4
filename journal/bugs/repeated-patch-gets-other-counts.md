# A repeated patch was told that nothing was deleted

Status: fixed

- **Found by** tests of files and patches.
- **How it showed.** `"deleted": 1`, and then `0` for the same version.
- **Cause.** Rows with a graph were counted as rows, and those with none by the quads that were found.
- **Fix.** All are counted as rows, so the answer follows from the request alone. Keeping the first count beside the key would have needed a new ledger format.
- **Test.** `PatchesTest.aRepeatGetsTheFirstAnswer`.
