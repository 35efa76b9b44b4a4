# A revoked root token worked on a gateway with an empty folder

Status: fixed

- **Found by** an independent test of the fixes to the operator's tools.
- **How it showed.** Gateways had different root tokens, and root was revoked through one. The other, wiped or not yet started, took its own for new.
- **Cause.** Only the gateway's folder knew [in which term](revoke-root-misses-other-gateways.md) it had got its token.
- **Fix.** When `add-gateway` or `replace` issues a second root token, it notes both in the ledger, and revoking root ends all that are noted.
- **Test.** `OperatorCommandsTest.revokingRootEndsTheTokenOfAGatewayThatHasNeverRun`
- **Notes.** A token that an operator wrote into one gateway's file is [noted by that gateway](hand-set-root-survives-a-wipe.md).
