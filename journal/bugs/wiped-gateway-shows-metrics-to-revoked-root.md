# A gateway that lost its folder shows metrics to its revoked root token while the ledger is down

Status: fixed

- **Found by** the work on [hand-set root tokens](hand-set-root-survives-a-wipe.md).
- **How it showed.** In a test, that token read `/metrics`. It reads no data.
- **Cause.** Monitoring goes by what a gateway last knew, and this one knows nothing.
- **Fix.** Such a gateway cannot tell a revoked token from a good one, so it tells any only what its other answers tell everybody: that it is not ready, and that the ledger is down. Refusing both would raise the alert for a dead gateway, in place of the one for the ledger. Monitoring's own token used to be refused so.
- **Test.** `RootTokenTest.aRevokedRootTokenLearnsNoMoreThoughItsGatewayLostItsFolder`, `aGatewayThatStartsWhileTheLedgerIsDownTellsMonitoringSo`
