# A root token that was set by hand survives its revocation

Status: open

- **Found by** a tester of storage faults.
- **How it showed.** A gateway with a hand-set `admin.token` was down and had lost its data folder while root was revoked. Once started, it accepted that token.
- **Cause.** Only `add-gateway` notes a root token's hash in the ledger. Without its file, `RootTerm` adopts the present term.
- **Tried.** Nothing, for lack of time. A gateway could note its own hash when it first accepts it.
- **Test.** `RootTermTest`, expected to fail. It has no ledger, so that fix needs a wider one.
