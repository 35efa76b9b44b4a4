# One long run of a shape got its short runs refused late

Status: fixed

- **Found by** tests of queries. It came with [late refusals](../late-refusals.md), and is in no release.
- **How it showed.** After one 40 s run of a shape, six runs of 0.9 s with other constants and `timeout=12` were let in. Four got 429 after 2.3 s, just before they would have ended.
- **Cause.** `ShapeCosts` took the mean of the shape's heavy runs for the least that a running query needs.
- **Fix.** It takes the shortest heavy run. A query that has outrun that is judged like one of a new shape, but never more harshly than by the mean. So a hopeless run of a shape that also has short runs is given up later.
- **Not changed.** Queries that have no permit yet are still judged by the mean, and a shape whose only heavy runs were long is judged by those. The outside test also saw [a lone query refused](lone-query-gets-429.md).
- **Test.** `LongWorkTest.oneLongRunOfAShapeGetsNoShortRunRefusedLate`
