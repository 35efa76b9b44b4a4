# An update that lost 30 times got 503

Status: fixed

- **Found by** tests of writes.
- **How it showed.** Clients and alerts took it for an outage.
- **Cause.** `ConflictRetry` threw the wrong code.
- **Fix.** It is 409 `CONFLICT`, as the manual says.
- **Test.** `ServiceAsOneCallTest.anUpdateThatLosesEveryTryIsAConflict`.
