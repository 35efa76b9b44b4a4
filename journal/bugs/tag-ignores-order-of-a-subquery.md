# A tag ignored the order of a subquery

Status: fixed

- **Found by** a tester of answers, on a cluster.
- **How it showed.** `SELECT ?x { { SELECT ?x {...} ORDER BY ?rank } }` got 304 after its order had changed.
- **Cause.** Only the outermost `ORDER BY` made the order count.
- **Fix.** A subquery's counts too, if its rows are only projected, filtered, extended or cut afterwards. After a join the order depends on the plan, so counting it would give two gateways different tags for the same data.
- **Test.** `ConditionalReadsTest.theOrderOfRowsCountsOnlyIfTheQueryHasOne`.
