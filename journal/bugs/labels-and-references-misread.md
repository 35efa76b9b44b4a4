# N-Triples took any character into a label, and Turtle refused `<a[1]>`

Status: fixed

- **Found by** an independent test of the clients, and the work on iri-function-rejects-stored-iris.
- **How it showed.** `_:a` before a no-break space was another node than `_:a`. Turtle with a base said of `<a[1]>` that there was none.
- **Cause.** Every byte beyond ASCII counted as part of a label. Jena leaves a reference unresolved if RFC 3986 forbids one of its characters.
- **Fix.** A label is checked against the grammar, except in a restore. What Jena leaves is resolved as in queries.
- **Test.** `RdfReaderTest.aLabelHoldsOnlyWhatTheGrammarAllowsUnlessItIsRestored` and `turtleResolvesEveryReferenceThatCouldBeStored`
