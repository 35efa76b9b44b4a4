# A LATERAL lost the rows of a nested DISTINCT

Status: fixed

- **Found by** a tester of answers, by reading the planner and then trying it on a cluster.
- **How it showed.** `LATERAL { SELECT ?trial ?site { { SELECT DISTINCT ?site {...} } } LIMIT 3 }` gave sites to one trial of five, from the stores and in updates.
- **Cause.** `Normalizer` joined the modifiers of two nested subqueries into one list. That ran for all keys at once, so the inner `DISTINCT` kept each site for one trial. The same merge made an inner `ORDER BY RAND() LIMIT` choose again for each outer key that it does not select.
- **Fix.** In a `LATERAL`, nested subqueries stay apart, and each has its own keys. Checking each `DISTINCT` for the keys would have mended only the first symptom.
- **Test.** The last two cases of `EvaluatedOnceTest.aLateralStartsAfreshForEachRowAndItsSubqueriesForEachKey`.
