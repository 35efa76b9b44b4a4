# `SERVICE` sent another pattern

Status: fixed

- **Found by** an independent test of `SERVICE`.
- **How it showed.** List cells lost their variables, and `"1."^^xsd:decimal` became an integer.
- **Cause.** The body was written with Jena's printer.
- **Fix.** `WrittenService` sends the query's own tokens, with names written out.
- **Test.** `ServiceAsOneCallTest.theEndpointIsAskedWhatWasWritten`
