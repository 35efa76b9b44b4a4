# Revoking root left other gateways' root tokens

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `token revoke root` exited with 0, and `admin.token` still read data through another gateway.
- **Cause.** Only the answering gateway's token was revoked. Since [an earlier fix](new-gateway-takes-replaced-root-token.md), gateways' tokens may differ.
- **Fix.** Revoking root begins a new term in the ledger. A gateway notes in its folder the term in which it got its token, refuses the token in any later one, and then lists it as revoked for all.
- **Test.** `EndedAccessTest.revokingRootEndsEveryGatewaysRootTokenButNoLaterOne`
- **Notes.** Asking every gateway for its token's hash would fail while any is down. Terms have since given way to [noted hashes](hand-set-root-survives-a-wipe.md). `AccessTest` had revoked one gateway's root token on a shared cluster, and now has its own.
