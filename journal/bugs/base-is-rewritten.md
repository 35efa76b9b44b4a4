# A base in SPARQL, or given to a Turtle load, was rewritten

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A file with `@base <file:/home/ann/drugs.owl>` stored that spelling, but a query or `DELETE DATA` with the same `BASE` looked for `file:///home/...` and found nothing. With `base=file:drugs.ttl`, stored IRIs held the gateway's working folder. A base also lost its `/../`, and was refused for a lone `%`.
- **Cause.** Jena normalises a base as it is set, outside the resolver that had been replaced.
- **Fix.** Both parsers keep the base themselves, as text, and resolve by `References` alone. `IRI()` and `SERVICE` get the same one.
- **Test.** `RdfReaderTest.aBaseMeansTheSameInEverySyntaxAndWhereverItIsGiven`, `WriteReachTest.aBaseKeepsItsSpelling`
