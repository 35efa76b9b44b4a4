# A deleting load left the triple in named graphs

Status: fixed

- **Found by** tests of files and patches.
- **How it showed.** It answered `"triples": 1`, and the triple still matched. A patch did the same with `store=`.
- **Cause.** Both gave a triple with no graph the store's own graph, where an update removes it from every graph.
- **Fix.** `GraphlessDeletions` serves both. It keeps the triples in a scratch file and looks them up in batches, so the limit of 2 MiB is gone. After a conflict only the newly found quads are added, and the load is not built again. A named store with one graph needs no look-up. Cost: scratch space of the size of the triples, and look-ups in a store with several graphs.
- **Test.** `PatchesTest.aDeleteWithNoGraphMeansTheSameInEveryKindOfWrite`.
