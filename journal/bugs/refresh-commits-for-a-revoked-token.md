# A refresh committed after its token was revoked

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** The caller got 401, and the store changed afterwards.
- **Cause.** A refresh is shared and runs on another gateway, which knew nothing of its callers.
- **Fix.** Each request carries a `Mandate`, the settings that its token rests on, and the ledger checks one of them at the commit. A caller whose token has only changed asks again. The mandate ends the message, so release 0.6.0 passes over it.
- **Test.** `SourceLeaksTest.aRefreshDoesNotCommitOnceItsTokenIsRevoked`
- **Left.** A token that merely expires does not stop a refresh that it has begun.
