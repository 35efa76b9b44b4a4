# A slowdown of a query with reasoning was missed

Status: fixed

- **Found by** a tester of named queries.
- **How it showed.** A load of a subproperty made a query a hundred times slower, and the report did not say so.
- **Cause.** Loads counted only if they wrote a predicate of the query as it was written.
- **Fix.** Under reasoning or linked ids, every load that the caller can see counts, since any may also bring new rules.
- **Test.** `SlowedQueriesTest`
- **Cost.** Such a query can be blamed on the larger of two loads that came between the same calls.
