# `POST /data?format=nq` invented a graph

Status: fixed

- **Found by** an independent test of the clients, by reading.
- **How it showed.** With no graph named, the answer was 201 with a new graph, which took the statements that name none. With the `Content-Type` of N-Quads they go to the store's own graph.
- **Cause.** The route looked at the `Content-Type` alone, and the parser at `format` and `name` too.
- **Fix.** Both ask `UploadedFiles`.
- **Test.** `GraphStoreTest.aPostOfQuadsMakesNoGraphOfItsOwnHoweverTheirSyntaxIsStated`
