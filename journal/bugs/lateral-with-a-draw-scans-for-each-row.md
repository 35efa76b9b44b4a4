# A LATERAL with a draw scanned a predicate for each row

Status: fixed

- **Found by** a tester of the changes to `LATERAL`, on a cluster. It was never released.
- **How it showed.** `LATERAL { ?p :in ?t OPTIONAL { ?p :event ?e BIND(UUID() AS ?id) } }` timed out on 1,000 trials, where 0.6.0 took 0.1 s.
- **Cause.** The fix of [one UUID for several rows](lateral-gives-rows-one-uuid.md) keys such a group by its left row, and a subquery that had keys from outside was given no others. So `?p` no longer went in.
- **Fix.** A group that draws takes both kinds of key, and runs for a batch of them at a time. The copies of a `LATERAL` no longer share such groups, since a row takes only one copy.
- **Test.** `ProductsTest.aGroupThatDrawsInALateralIsGivenTheValuesThatJoinIt`.
