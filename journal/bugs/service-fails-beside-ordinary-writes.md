# `SERVICE` always failed at an endpoint that was being written

Status: fixed

- **Found by** tests of the fixes for plain use.
- **How it showed.** Eight of eight updates got 502. A body with `SAMPLE` still passed a cut answer.
- **Cause.** [A fix](service-default-limit-passes-for-whole.md) counted first only in a second run, which an update or a long answer cannot make, and never for a body that chooses.
- **Fix.** An answer that streams is always counted first, for at most five seconds. Only a body with `RAND` is exempt, since no count says how many rows it should have.
- **Test.** `ServiceAsOneCallTest.anUpdateCopiesFromAnEndpointThatIsBeingWritten`.
