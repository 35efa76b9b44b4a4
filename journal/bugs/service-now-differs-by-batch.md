# A `SERVICE` gave several values of `NOW` in one answer

Status: fixed

- **Found by** an independent test that checked records under faults.
- **How it showed.** With 1,000 keys, `BIND(STR(NOW()) AS ?t)` inside `SERVICE` had five values.
- **Cause.** Only a bare `NOW() AS` counted as something that the endpoint chooses.
- **Fix.** `RemoteChoices` finds the time anywhere in an assignment. It also knows the usual functions of other engines that draw or tell the time.
- **Test.** `ServiceAsOneCallTest.whatTheEndpointChoosesIsChosenOnce`
- **Notes.** A filter on the time still goes in batches, each with its own instant, just as each sees the endpoint's data of its moment. Asking it whole would refuse ordinary queries to large endpoints. Sending the gateway's time in its place was weighed, and would change the zone.
