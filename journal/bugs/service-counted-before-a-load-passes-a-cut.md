# An endpoint that grew past its limit passed for whole

Status: fixed

- **Found by** tests of the second fix.
- **How it showed.** An endpoint that stops at 100 rows had 60 at the count and 150 at the query. The answer was 200, with 100 rows.
- **Cause.** Any answer at least as long as the count before it was trusted.
- **Fix.** Only an equal one is. After a longer one, the endpoint must have no more, or give one more row when asked. That left [a default limit in the same race](service-default-limit-beside-a-load-passes.md).
- **Test.** `ServiceAsOneCallTest.anEndpointThatGrowsPastItsLimitAfterTheCountHasCutItsAnswer`.
