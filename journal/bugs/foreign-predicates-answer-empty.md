# Other engines' text searches and hints gave an empty answer

Status: fixed

Found by an independent test of queries, with Stardog's `textMatch`, GraphDB's `fts` and Blazegraph's `hint:optimizer`.

**Cause.** The parser refused a few names of three engines. It could not take whole namespaces, since it also refused them where the data held them.

**Fix.** `ForeignFeatures` knows the namespaces of a dozen engines, and decides when the query runs: a predicate that a readable store holds is ordinary. GeoSPARQL's relations and `rdfs:member` are left alone, since they are standard vocabulary that generic queries ask for.

**Test.** `values.txt`, `ForeignFeaturesTest`.
