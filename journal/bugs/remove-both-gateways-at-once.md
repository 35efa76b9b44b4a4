# Two `remove-node` commands removed every gateway

Status: fixed

- **Found by** an independent test of the fixes to access and to the commands.
- **How it showed.** Side by side both succeeded, and `add-gateway` then failed.
- **Cause.** Each checked the configuration that it had read at its start.
- **Fix.** The check and the removal run under the lock, and no change may leave no gateway.
- **Test.** `OperatorCommandsTest.theLastGatewayStaysThoughAnotherCommandRemovedTheOtherMeanwhile`
