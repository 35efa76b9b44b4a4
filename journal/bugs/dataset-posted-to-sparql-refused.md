# Jena's `loadDataset` got 415 from `/sparql`

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A connection that knew only that address could load a graph, but no dataset.
- **Cause.** A request there counted as a Graph Store one only if it named a graph.
- **Fix.** A POST of N-Quads or TriG counts too.
- **Test.** `GraphStoreTest.aClientThatKnowsOneAddressCanPostADataset`
