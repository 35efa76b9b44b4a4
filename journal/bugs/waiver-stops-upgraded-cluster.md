# A gateway that could not repair strays said that it was ready

Status: fixed

- **Found by** a tester of the operator's tools.
- **How it showed.** With an unrelated store waived, every request got a 503 that named nothing, and after a minute `/ready` was 200.
- **Cause.** Readiness waited for the repair for one minute only, and the cause was logged at debug level.
- **Fix.** `/ready` and `cluster status` wait for the repair. The refusal and the log name the store and the obstacle.
- **Test.** `GraphHomesTest.aGatewayThatWaitsForAStoreToSearchSaysWhich`
- **Notes.** The cluster still serves nothing until the waived store is back or dropped: it may have filled a stray's name, so no right answer can be had.
