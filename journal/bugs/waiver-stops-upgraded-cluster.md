# Nothing is served while stray graphs cannot be repaired

Status: open

- **Found by** a tester of the operator's tools.
- **How it showed.** With an unrelated store waived at an upgrade, every request got a 503 that named nothing, and after a minute `/ready` was 200.
- **Cause.** Requests wait for the repair, and the ledger changes no home while a store is waived. Readiness waited for one minute only, and the cause was logged at debug level.
- **Fix.** Half: `/ready` and `cluster status` wait for the repair, and the refusal and the log name the store and the obstacle. Requests that could not meet a stray are still refused with the rest; telling them apart was not tried.
- **Test.** `GraphHomesTest.aGatewayThatWaitsForAStoreToSearchSaysWhich`; `otherStoresAreServedWhileOneCannotBeSearched` is expected to fail
