# A source was not taken over among many gateways

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** With the gateway and its five watchers dead, eleven others never took it.
- **Cause.** Only its neighbours in a ring knew of its silence.
- **Fix.** While a refresh is due, about 16 other gateways ask its gateway each second, and go on if it is silent.
- **Test.** `StatusBoardTest.aGatewayThatDoesNotWatchADeadOneComesToKnowOfItsSilence`
