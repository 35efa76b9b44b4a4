# A gateway that lost its folder shows metrics to its revoked root token while the ledger is down

Status: open

- **Found by** the work on [hand-set root tokens](hand-set-root-survives-a-wipe.md).
- **How it showed.** In a test, that token read `/metrics`. It reads no data.
- **Cause.** Monitoring goes by what a gateway last knew, and this one knows nothing.
- **Fix.** None. Such a gateway cannot tell a revoked token from a good one. Refusing both would end the promised monitoring of a new or replaced gateway in just the outage that calls for it.
- **Test.** `RootTokenTest.aRevokedOneDoesNotThoughItsGatewayLostItsFolder`, expected to fail
