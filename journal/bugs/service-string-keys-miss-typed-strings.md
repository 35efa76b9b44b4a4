# A join with `SERVICE` missed strings that the endpoint holds with a type

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** The join was empty, on a real Virtuoso too, and a `DELETE` under `NOT EXISTS` removed data that was in use.
- **Cause.** Keys were sent only as `"a"`, which an engine of RDF 1.0 tells from `"a"^^xsd:string`.
- **Fix.** `StringSpellings` sends both, and drops the repeats. Cost: other endpoints send such rows twice, unless that reaches their limit. An endpoint that prints a term which it does not itself match, as Virtuoso does with rounded doubles, is beyond any client.
- **Test.** `ServiceAsOneCallTest.aStringFindsItsMatchesOnceInEitherSpelling`.
- **Since then,** one rule has replaced this fix: [keys only narrow](../service.md#keys-only-narrow).
