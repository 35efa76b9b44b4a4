# `LOAD` committed part of a document whose server died

Status: fixed

- **Found by** a tester of loading.
- **How it showed.** 333 of 1,000 triples replaced a graph.
- **Cause.** With neither a length nor chunks, the connection's end is the body's.
- **Fix.** Such an answer is refused, unless it is RDF/XML, JSON-LD or a zip, whose cuts show.
- **Test.** `DeliveryTest`, `WholeFilesTest.loadRefusesLinesThatEndWithTheirConnection`
- **Notes.** It costs `LOAD` of N-Triples and Turtle from such servers.
