# `LOAD` committed part of a document whose server died

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** 333 of 1,000 triples replaced a graph.
- **Cause.** With neither a length nor chunks, the connection's end is the body's.
- **Fix.** Such an answer is refused, unless it is RDF/XML, JSON-LD, a zip or compressed, whose cuts show.
- **Test.** `DeliveryTest`, `WholeFilesTest.loadRefusesLinesThatEndWithTheirConnection`
- **Notes.** It costs `LOAD` of N-Triples and Turtle from such servers. The first fix refused compressed files too, which an independent test found too strict; now only gzip of several members is. A source that dies exactly after the first member of gzip, or between two of another codec, still looks whole.
