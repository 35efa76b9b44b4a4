# An endpoint's default limit passed for its whole answer

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** 1,000 of 5,000 rows with status 200. An update cut a mirror down to them.
- **Cause.** A longer second answer was taken to mean that the data had grown, and the first was kept.
- **Fix.** The endpoint is then counted first, and asked again with a limit of our own. The answer is whole if it has what was counted, so data that keeps growing still gets an answer. Cost: if rows of the first answer cannot be taken back, as in an update, the request fails.
- **Test.** `ServiceAsOneCallTest.anEndpointsDefaultLimitDoesNotPassForTheWholeAnswer` and `norDoesALimitThatRisesWithEachRequest`.
