# A text search repeated rows during an upgrade

Status: fixed

- **Found by** a tester of the fix, before it was released.
- **How it showed.** A triple in an old store and a new one came twice, with two scores.
- **Cause.** The score's formula changed under the same function name, which replicas evaluate.
- **Fix.** See [the design](../exact-names-in-search.md).
- **Test.** `RequestLevelsTest.aScoreIsLeftToStoresOnlyFromLevelFour`, `SearchTest.scoreIsTheShareOfTheLiteralThatMatches`.
