# Pages of an ordered answer missed rows that tied

Status: fixed

Found by an independent test of queries. With pages served in turn by a copy and by the stores, a quarter of 20,000 rows were on none.

**Cause.** Ties stayed in the order of arrival. The differential test drew only total orders, so it could not notice.

**Fix.** `TieBreaks` adds the selected variables as last keys, in shards, gateways and on disk alike. Three things that the obvious fix misses:

- `1` and `01` tie as values, so these keys compare bytes. On a copy that is the order of ids, and reads no term.
- A shape keeps a subquery's variables in an order that depends on its `OFFSET`. A sorted subquery now keeps them as written.
- A column of `GROUP_CONCAT` or `UUID()` may differ between runs, so it comes last.

**Test.** `OrderedPagesTest`. `DifferentialTest` pages through queries with ties, each page under another plan.

**Cost.** Tied rows are ranked once more, if they are among those wanted. A sort with no ties does no more than before.
