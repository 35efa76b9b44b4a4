# A write that lists no keys drops cached results that it does not touch

Status: open

Found by the work on cache-dropped-by-unrelated-writes. A write of over 1,024 quads, or in a new namespace, drops all results on its predicates, and a `DROP GRAPH` all that may read its store. Answers stay right, and each such query runs once more.

**Cause.** Such a commit does not say which subjects it wrote.

**Fix.** None was built. These ways were weighed from the code:

- A commit's record goes through the ledger to every gateway, so it is bounded, and cannot tell apart the keys of a write of any size. A filter of the present list's 17 KB would move the bound about tenfold, for a new format of the ledger.
- The record's namespaces are those of its inserts. It does not say whether it also deletes, so they prove nothing.
- Asking the replicas whether a result's keys were written costs about as much as running the query.
- A run leaves no footprint in a store that a namespace let it skip. Keeping its result through a new namespace would risk a stale answer.

**Test.** `ResultCacheTest.aLargeWriteOfOtherSubjectsKeepsAResultOfItsPredicate`, expected to fail.
