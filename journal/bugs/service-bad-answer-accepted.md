# `SERVICE` accepted malformed answers

Status: fixed

- **Found by** an independent test of `SERVICE`.
- **How it showed.** Latin-1 became U+FFFD, and an error after the last row was missed.
- **Cause.** Jena's readers replace bad bytes, and stop at the last row.
- **Fix.** `JsonResultReader` and `XmlResultReader` read strictly, to the end.
- **Test.** `ServiceAsOneCallTest.aMalformedAnswerFails`
- **Siblings,** tried later on a real cluster. A wrong charset, a lone surrogate, and XML with trailing text, an `<error>` or no end, each get 502.
