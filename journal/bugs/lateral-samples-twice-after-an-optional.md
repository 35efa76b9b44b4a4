# A LATERAL after an OPTIONAL took two samples

Status: fixed

- **Found by** a tester of answers, by reading the planner and then trying it on a cluster.
- **How it showed.** A subquery with `ORDER BY RAND() LIMIT 5` gave 10 drugs: five for the rows that bound an optional variable, and five for the others.
- **Cause.** The pattern is planned once with each such variable and once without, and each copy of the subquery chose for itself. A `MINUS` that reads outer values was copied for each shared variable in the same way.
- **Fix.** Copies of a subquery that is not repeatable name their original, and `SubqueryPlans` gives them one operator. Such a subquery gets no values from the patterns beside it, since two copies might be given different ones. `analyze` counts its steps under the first copy.
- **Test.** `EvaluatedOnceTest.aLateralHasOneSampleForRowsThatBindAVariableAndRowsThatDoNot` and `aMinusInALateralHasOneSampleForAllItsVariables`.
