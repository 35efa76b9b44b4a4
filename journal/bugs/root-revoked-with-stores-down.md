# Revoking root with every store down revoked nothing

Status: fixed

- **Found by** an independent test of the fix that [notes root tokens in the ledger](hand-set-root-survives-a-wipe.md), which caused it.
- **How it showed.** The answer was `WRITE_OUTCOME_UNKNOWN`, "it is in force", but the root token went on working.
- **Cause.** The revocation is several settings. It stopped at the first that no store could note, which no longer ended a token by itself.
- **Fix.** It goes on past such a setting, and fails at the end. So does the revocation of several tokens that share a name.
- **Test.** `RootTokenTest.aRevocationThatNoStoreCanNoteIsInForceForEveryRootToken`
