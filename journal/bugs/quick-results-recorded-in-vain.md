# A quick query with few cache hits was slower than its baseline

Status: fixed

- **Found by** `hindsight faults --seed 5304 --duration 3m`, which once broke P4: the join's median was 7 to 11% above its baseline's.
- **How it showed.** The same seed kept P4 on four busy cores, where the checker's bounds are wider, but its history had the same gap. The join never left its baseline plan, so the guard, which I suspected first, had no part.
  Its medians were 2,003 µs with `planner=baseline`, 2,031 with `cache=off`, 1,941 for the fifth of default requests that hit the result cache, and 2,178 for those that missed.
- **Cause.** One hit ended the [back-off of recordings](unused-results-slow-their-queries.md). On a copy that hit saves 60 µs, and the recordings that follow it cost about 150 each.
- **Fix.** A result that a copy gave in under a millisecond ends the back-off only with its third hit.
- **Measured.** Only the number of recordings, by the test. Two later fault runs kept P4, but shared four cores with a load or with the tests. Their medians were 10 and 150 ms, and both broke the promises on availability and quick refusals, so they show nothing of a gap of 150 µs.
- **Test.** `ResultCacheTest.aQuickResultIsRecordedOftenOnlyIfItsHitsPayForThat`
- **Cost.** A quick query that is asked two or three times between writes to its data now mostly runs.
