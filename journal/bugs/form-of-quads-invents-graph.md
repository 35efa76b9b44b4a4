# A multipart `POST /data` of quads invented a graph

Status: fixed

- **Found by** the work on post-of-quads-invents-graph, by reading.
- **How it showed.** With no graph named, the statements of an N-Quads part that name none went to a new graph. Sent alone, they go to the store's own.
- **Cause.** The graph was chosen before any part was read.
- **Fix.** Each file goes where it would go alone, and `Location` is given only if one was meant for the new graph.
- **Test.** `GraphStoreTest.norDoesAFileOfQuadsInAForm`
