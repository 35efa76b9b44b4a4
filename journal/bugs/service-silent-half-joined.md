# `SERVICE SILENT` gave a half-joined answer

Status: fixed

- **Found by** an independent test of `SERVICE`.
- **How it showed.** 349 rows, where success gives 225 and failure 450.
- **Cause.** A failure was excused after earlier batches had been joined.
- **Fix.** All requests for the first batch of input are made before any row goes on, and many keys try the whole answer first. A failure after that fails the query.
- **Test.** `ServiceAsOneCallTest.underSilentAnEndpointThatFailsMidwayHasFailedOrNot`
