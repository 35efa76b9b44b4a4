# A quiet gateway refused one of two quick updates

Status: fixed

- **Found by** an independent test of the fixes to overload. It came in with the rule for cold gateways.
- **How it showed.** On an idle cluster, one of each pair of 30 ms increments with `timeout=10` got 429.
- **Cause.** Any gateway with under 100 commits, and none lately, counted as slow.
- **Fix.** It does so only once updates have been in hand for a quarter of a second.
- **Test.** `WriteGateTest.aGatewayThatHasTimedNoCommitTakesOnlyPatientRivals`
