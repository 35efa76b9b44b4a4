# One link made small queries with reasoning too large

Status: fixed

- **Found by** a tester of reasoning and identity.
- **How it showed.** Over an ontology like OBO's of relations, `:x ?p ?o . ?o ?q ?z` got `LIMIT_EXCEEDED` with `sameAs`.
- **Cause.** Each transitive property has a walk that spelled out every role below it, and aliases made four branches and four variables of each. `ExistsCases` counted the whole query against its limit for cases.
- **Fix.** Where aliases may occur, many roles share one pattern with a variable predicate and a table: above 16 roles, or above one in the walks of a variable predicate. A walk then has at most four branches for each direction. An `EXISTS` may always have eight cases. Nothing changes without `sameAs`.
- **Test.** `ReasoningTest.oneLinkChangesNoAnswerOverAnOntologyOfRelations`.
