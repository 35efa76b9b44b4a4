# A LATERAL gave several rows one UUID

Status: fixed

- **Found by** a tester of answers, by reading the planner and then trying it on a cluster.
- **How it showed.** `LATERAL { OPTIONAL { ?drug :warning ?w BIND(UUID() AS ?alert) } }` stored 2 alerts for 6 prescriptions.
- **Cause.** A draw that is not first in its block runs as a subquery, once for each value of the outer variables that it mentions. That suits a join, but a `LATERAL` starts afresh for each row. A draw in an inner group of a subquery was shared among that subquery's keys in the same way.
- **Fix.** Each left row gets a hidden id, which every draw on the right reads. In a subquery the draws read its keys. See [the design](../evaluated-once.md), which has the cost.
- **Test.** `EvaluatedOnceTest.aLateralStartsAfreshForEachRowAndItsSubqueriesForEachKey`. All twelve cases failed before.
