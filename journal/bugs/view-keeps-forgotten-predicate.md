# A view kept the rows of a dropped graph for good

Status: fixed

- **Found by** tests of the core under faults.
- **How it showed.** A grouped count answered 10,006 where the stores had nothing. `DROP GRAPH` had removed the last triples of its predicates, and the next load had the catalog forget them.
- **Cause.** A clear lists no predicates, so a view asked the newest summary whether its own might lie in the cleared store. That held while summaries only grew, and [forgetting predicates](deleted-names-fill-the-catalog.md) ended it.
- **Fix.** Such a commit counts for every predicate once its store has forgotten any. The result cache, the proofs of cover and the copies go by the store alone, so they did not share the mistake.
- **Test.** `ViewsTest.aClearCountsThoughTheCatalogHasSinceForgottenItsPredicate`.
