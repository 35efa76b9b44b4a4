# A root token that was set by hand survived its revocation

Status: fixed

- **Found by** an independent test of storage faults.
- **How it showed.** A gateway with a hand-set `admin.token` was down and had lost its data folder while root was revoked. Once started, it accepted that token.
- **Cause.** Only `add-gateway` noted a root token's hash in the ledger. Any other token's term was in its gateway's folder alone.
- **Fix.** A gateway notes its root token's hash in the ledger before it is ready or grants that token anything but monitoring. Revoking root ends every noted hash. Terms are no longer written to folders, and only read for a gateway that has been down since before the upgrade.
- **Test.** `RootTokenTest`, which takes the place of `RootTermTest`, since that had no ledger.
- **Notes.** Cost: a new root token takes a version, its gateway is ready up to two seconds later, and until then the token needs a ledger that takes writes. A token with which no gateway has ever reached the ledger, and which no command issued, cannot be told from the successor. A gateway that has lost its folder and cannot reach the ledger lets its root token read `/metrics` and `/nodes`.
