# An idle gateway followed a withdrawn policy

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** After `cluster set`, `LOAD` opened a withdrawn address, and a withdrawn host and proxy still counted.
- **Cause.** A gateway heard of changes only through the snapshots of its own requests.
- **Fix.** An address is checked against a fresh snapshot. `cluster set` has every gateway catch up before it returns, and a gateway asks the ledger every two seconds for what it missed.
- **Test.** `EndedAccessTest.anIdleGatewayOpensOnlyTheAddressesThatAreAllowedNow`
- **Notes.** A snapshot for the head of every proxied request was rejected: it would double the wait for a dead ledger. So a gateway that the command cannot reach believes a withdrawn proxy or host for up to two seconds after it reaches the ledger again. Cost: one snapshot for each outbound request, and one every two seconds.
