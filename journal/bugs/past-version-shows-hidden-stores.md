# A read of an earlier version showed a hidden store's triples

Status: fixed

- **Found by** tests of queries. No release had it.
- **How it showed.** With `version=`, a token for one store got another's triples of a predicate that had since been forgotten there.
- **Cause.** [The fix for such reads](forgetting-ends-past-versions.md) widened the summary only for the reader's stores, on the wrong guess that no others matter. But a query skips the serving copy's filter if the summary says that no hidden store has its predicates.
- **Fix.** `Catalog.widenedFor` widens for all stores, and takes no mask.
- **Test.** `PastCatalogsTest.aGatewayThatNeverHeardOfAForgottenPredicateStillLooksForIt`, with the store hidden.
