# rdflib's `Dataset.query` was always empty

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** No rows, though `len(ds)` was 1.
- **Cause.** rdflib sends `default-graph-uri=urn:x-rdflib:default` when no graph is named.
- **Fix.** That value names no graph. Elsewhere it is a [pseudo-graph](pseudo-graphs-answer-empty.md).
- **Test.** `ReadParametersTest.heeded`.
