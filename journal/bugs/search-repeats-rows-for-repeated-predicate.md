# A predicate that was listed twice gave each match twice

Status: fixed

- **Found by** tests of text search.
- **How it showed.** Four rows for two triples.
- **Cause.** Each listed predicate was a branch of a union.
- **Fix.** The list is made distinct, after parameters are put in.
- **Test.** `ReadParametersTest.aSearchGivesEachTripleOnceHoweverOftenItsPredicateIsNamed`.
