# A returning gateway made a fresh source too old

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** Queries got 503 18 s after a good refresh.
- **Cause.** The former gateway's late failure outranked the success, and took its old age along.
- **Fix.** A failure ranks by when its refresh began, and a merge keeps the latest success that either side knows. The format is unchanged.
- **Test.** `SourceStatusTest.aLateFailureOfTheFormerGatewayLeavesTheNewOnesSuccess`, `aFailureOfAGatewayThatMissedASuccessKeepsItsAge`
