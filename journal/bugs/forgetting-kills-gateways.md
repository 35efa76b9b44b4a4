# Forgetting predicates ran gateways out of heap

Status: fixed

- **Found by** tests of the core under faults.
- **How it showed.** With 152,000 predicates in use, one graph was replaced again and again by triples with 6,000 new ones. After 31 loads, a gateway with 720 MB died.
- **Cause.** Each [forgetting](deleted-names-fill-the-catalog.md) built all the statistics anew, and every gateway kept the catalog from before it for two minutes.
- **Fix.** Forgetting removes only its own tallies, and later predicates reuse their slots. [No catalog is kept for it](forgetting-ends-past-versions.md).
- **Siblings.** Holding an old catalog was cheap only while catalogs grew, since a later one had all its names.
  - Each remembered shape keeps the catalogs that it was planned with. One query of a new predicate after each load still killed the gateway, after 82 loads. `CatalogTurnover` now drops all shapes and views once forgotten predicates could take an eighth of the heap. They are then planned and filled again.
  - The ledger's window of recent writes took a MiB of forgotten names for one entry. It now leaves them out.
  - Admission kept the last 256 commits whatever their size, with half a million predicates. It now keeps 8 MiB of names.
  - Cached results kept summaries for which they could never be used again. They are now dropped.
  - The views' log kept a summary with each clear. It now asks whether the store has forgotten anything since.
  - The catalog from before a split is now held softly. If the heap runs short, those versions get `VERSION_GONE`, as the manual allows.
- **Tests.** `ForgottenPredicatesTest.forgettingOnePredicateCopiesNoneOfTheOthers`, `CatalogTurnoverTest`, `WriteGateTest.fewCommitsAreRememberedIfTheyHaveManyNames`, `RecentWritesTest.forgottenPredicatesAreNotKept` and `ResultCacheTest.noResultKeepsForgottenPredicatesInMemory`.
