# UUID() was drawn again for each joined row

Status: fixed

Found by an independent test of queries. A `BIND(UUID())` in a branch of a `UNION` gave 1,000 ids for 20 orders.

**Cause.** The planner ran such a `BIND` apart only if it saw outer variables, and a branch starts with none though it runs on the outer rows.

**Fix.** The planner tracks whether anything has been joined before a piece (`Context.alone`). Whatever draws anywhere else becomes a subquery, which `OnceOperator` runs. It can still be given the keys that every draw finds bound.

**Test.** `EvaluatedOnceTest.eachSolutionHasOneValueHoweverManyRowsItJoins`, and `DifferentialTest`.

**Cost.** Its solutions stay in memory to the end of the query.
