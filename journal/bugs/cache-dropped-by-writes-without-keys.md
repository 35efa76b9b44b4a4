# A write that lists no keys drops cached results that it does not touch

Status: open

Found by the fixer of cache-dropped-by-unrelated-writes. A write of over 1,024 quads, or in a new namespace, drops all results on its predicates, and a `DROP GRAPH` all that may read its store. Answers stay right.

**Cause.** Such a commit does not say which subjects it wrote.

**Fix.** None was tried: it needs more in the commit record.

**Test.** `ResultCacheTest.aLargeWriteOfOtherSubjectsKeepsAResultOfItsPredicate`, expected to fail.
