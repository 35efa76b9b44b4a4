# A delete was refused because of a predicate in the data

Status: fixed

Found by an independent test of queries. `DELETE WHERE { <s> ?p ?o }` got 400 if `<s>` had a stored `text:query` triple.

**Cause.** The gateway's own look-up of a triple's graphs met the check that is meant for users' queries. So did the body of a `SERVICE`, though its endpoint may compute such predicates.

**Fix.** `Queries.lookUp` and the bodies of `SERVICE` take any predicate.

**Test.** `UpdatesTest.aDeleteTakesAStoredPredicateThatOtherEnginesCompute`, and the `bif:contains` case of `values.txt`.

**Siblings,** tried later on a real cluster. `bif:contains`, `list:member` and `text:query` can be deleted, by name and by pattern.
