# Queries were answered without a store that was never refreshed

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** With `--max-age` set and the source down from the start, a query for drugs with no interaction listed warfarin, with status 200.
- **Cause.** `AgeGate` asked whether the store has the query's predicates, and it had none yet.
- **Fix.** Until a refresh of its present source is known, a store may have any predicate, and from a dump any graph that has no store.
- **Test.** `SourcesTest.aStoreThatWasNeverRefreshedMayHaveAnyPredicateOrNewGraph`
- **Cost.** Until then, all queries of the default graph fail for those who may read the store. Setting `--max-age` after the first refresh avoids that.
