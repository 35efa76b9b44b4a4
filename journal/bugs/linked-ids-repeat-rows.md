# Two linked ids in one query repeated rows

Status: fixed

- **Found by** a tester of reasoning and identity.
- **How it showed.** `text:query (:name :title ...)` gave each resource twice, and `DESCRIBE <a> <b>` each triple.
- **Cause.** Both made their constants distinct before they were merged.
- **Fix.** With `sameAs`, each branch of a search tests that its predicate is none of the earlier ones. `Descriptions` merges a resource before it notes it.
- **Test.** `ReasoningTest.linkedIdsAndParametersEqualTheQueryWrittenOut`.
