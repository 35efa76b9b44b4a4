# A misspelt `--schema` was accepted

Status: fixed

- **Found by** a tester who followed the guide.
- **How it showed.** Reasoning then entailed nothing, with no sign.
- **Cause.** Any IRI was stored.
- **Fix.** `cluster set` refuses a graph that has no home in the catalog. A store's own graph may still be empty. A name under a claimed prefix has a home, and so passes.
- **Test.** `CommandLineTest.aSchemaGraphThatTheClusterLacksIsRefusedByName`.
