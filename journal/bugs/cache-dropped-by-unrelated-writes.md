# Unrelated writes emptied the result cache

Status: fixed

Found by an independent test of overload. A new graph, predicate or namespace, a large write or a `DROP GRAPH` in another store made every query miss.

**Cause.** Any change of the catalog's summary or homes, and any write that listed no keys, was taken to touch everything.

**Fix.** `Dependence` ties a result to its own predicates' entries in the summary, to writes without keys on those predicates, and to clearings in the stores that may hold them.

**Test.** `ResultCacheTest.writesOfOtherPredicatesKeepAResultWhateverTheyAddToTheCatalog`. The test after it checks answers through random writes of these kinds.

A commit does not say which predicates a `DROP GRAPH` removed, so that still drops the results that may read its store. A large write drops those with a variable as predicate.
