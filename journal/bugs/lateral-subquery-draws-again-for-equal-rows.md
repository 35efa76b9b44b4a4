# A subquery in a LATERAL drew again for equal rows

Status: fixed

- **Found by** a tester of answers, by reading the planner and then trying it on a cluster.
- **How it showed.** `LATERAL { SELECT ?patient (RAND() AS ?arm) {...} }` gave a patient a number for each visit, though the guide says that equal rows share one.
- **Cause.** A `SELECT` with no modifier was dissolved into the pattern around it.
- **Fix.** In a `LATERAL`, one that draws stays a subquery. SEP-0006 would draw for each row, but the guide's rule is released, so it binds.
- **Test.** The cases with `LATERAL { SELECT` in `EvaluatedOnceTest.eachSolutionHasOneValueHoweverManyRowsItJoins`.
