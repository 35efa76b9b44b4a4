# `DESCRIBE` on a store that may not be copied reported `cache`

Status: fixed

- **Found by** an independent test of access.
- **How it showed.** From the third time on, `DESCRIBE <x>` had `Hindsight-Served: cache`.
- **Cause.** The header told of the query's pattern alone, which is empty there. The triples are read by further queries, which the cache does not keep for such a store, so no data was held.
- **Fix.** The header tells of those queries too.
- **Test.** `DescribeSourcesTest`
