# A forced start did not ask an added gateway what it had seen

Status: fixed

- **Found by** a tester of the changes to the ledger.
- **How it showed.** A store answered without a write that a gateway from `add-gateway` had acknowledged, although that gateway was running.
- **Cause.** A member took the gateways from its own `cluster.json`.
- **Fix.** It also asks each node that a heard log locates and gives no shard. A gateway that every such log predates is still unknown, unless the member's file has it.
- **Test.** `AddressWatchTest.aLayoutTellsOfAGatewayThatTheMembersFileLacks`, which needs the fix's own method; the case was seen to fail, and then hold, on real processes.
