# A LATERAL drew again for each row that it was joined to

Status: fixed

- **Found by** a tester of answers, by reading the planner and then trying it on a cluster.
- **How it showed.** `{ ?patient :in :trial LATERAL { BIND(UUID() AS ?pseudonym) } } ?patient :visit ?visit` gave a pseudonym for each visit.
- **Cause.** Only an operator's own expressions counted as its draws, and `LATERAL` has none. So it was flattened into the join around it.
- **Fix.** `Volatility.drawsForEachRow` is true of a `LATERAL` whose right side draws outside its subqueries. It then runs apart, as a `BIND` that draws does, and can still be given the values that its left side binds.
- **Test.** The cases with `LATERAL` in `EvaluatedOnceTest.eachSolutionHasOneValueHoweverManyRowsItJoins` and `aTeamThatIsPickedAtRandomComesWhole`.
