# A delete from one named graph emptied the cluster

Status: fixed

Found by an independent test of loading. `DELETE WHERE { GRAPH <urn:x-arq:DefaultGraph> { ?s ?p ?o } }` got 200 and emptied every graph.

**Cause.** Jena's `isDefaultGraph` is true for two IRIs, so the named graph became "no graph", which deletes everywhere.

**Fix.** `Template.namesGraph` compares with the parser's own marker by identity. A variable that is bound to the empty IRI, our own mark for no graph, names no graph either.

**Test.** `WriteReachTest.jenasNamesForTheDefaultGraphAreOrdinaryGraphs`.

**Siblings,** tried later on a real cluster. Inserts with a `WHERE`, and TriG, keep each of Jena's three special names.
