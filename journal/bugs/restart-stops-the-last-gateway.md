# `cluster restart` stopped the last running gateway

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** With one of two gateways down, requests found none.
- **Cause.** Only the ledger's and the shards' majorities were checked.
- **Fix.** It refuses while no other gateway is ready. A cluster with one gateway can still restart it.
- **Test.** `OperatorCommandsTest.theLastRunningGatewayIsNotRestarted`
- **Notes.** The first test packed the ledger on that node, and was refused for another reason.
