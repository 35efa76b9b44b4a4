# A replacing load joined a file's blank node to another graph

Status: fixed

- **Found by** comparing `load --replace` with release 0.5.0, before the difference was released.
- **How it showed.** A blank node was in two graphs. After one was replaced by a file that said the same of a blank node, a join across both still gave a row. On 0.5.0 it gave none.
- **Cause.** The difference kept stored blank nodes whose statements matched the file's, and saw only the replaced graph or store.
- **Fix.** A load no longer matches blank nodes. Searching all other stores for each node would have made the load depend on data that its caller may not read. A refresh still matches them, since an unchanged source must take no version.
- **Test.** `ReplacementTest.aFilesBlankNodeIsNeverOneThatAnotherGraphNames`
- **Cost.** A replacing load writes all statements with blank nodes again, as 0.5.0 did.
