# `IRI()` inside `SERVICE` ignored the base

Status: fixed

- **Found by** an independent test of `SERVICE`.
- **How it showed.** The endpoint resolved against its own.
- **Cause.** No base was sent.
- **Fix.** It is sent if the body calls `IRI` or `URI`.
- **Test.** `ServiceAsOneCallTest.theEndpointIsAskedWhatWasWritten`
