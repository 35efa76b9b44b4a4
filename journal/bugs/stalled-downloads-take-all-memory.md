# One client's stalled downloads can take a gateway's whole account

Status: open

- **Found by** a tester of the fixes to memory.
- **How it showed.** With some hundreds stalled, other clients' answers over 1 MiB get 429.
- **Cause.** Each holds its buffers, and the account is not shared out by client.
- **Fix.** Each was made to hold less (stalled-downloads-refuse-others). Sharing by client has not been tried.
- **Test.** `GatewayMemoryTest.oneClientsHundredsOfStalledDownloadsRefuseNoOtherAnswer`, expected to fail
