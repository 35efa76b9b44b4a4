# A restarted gateway could not read a version from before a forgetting

Status: fixed

- **Found by** tests of the core under faults.
- **How it showed.** Six seconds after a load had made the catalog [forget predicates](deleted-names-fill-the-catalog.md), a restarted gateway answered `version=` with `VERSION_GONE`.
- **Cause.** The read needed the catalog from before that commit, which only a gateway that heard it had.
- **Fix.** `Catalog.widenedFor` gives the newest catalog a summary that rules out nothing for the stores that have forgotten since. It lists one digest for them, so that code which goes through all predicates treats them like a store with concealed names.
- **Cost.** Such a read asks those stores for every pattern, and so needs them to be up. Another engine's magic predicate is taken for an ordinary one there, and not refused.
- **Test.** `PastCatalogsTest.aGatewayThatNeverHeardOfAForgottenPredicateStillLooksForIt`.
