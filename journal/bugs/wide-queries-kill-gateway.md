# Forty paths, or 450 aggregates, killed a gateway

Status: fixed

- **Found by** the work on [wide queries](wide-query-stalls-other-clients.md).
- **How it showed.** A gateway of 500 MB ran out of heap within ten seconds of one query. One had 40 paths like `?a :p+ ?b` between the same two variables. The other had 450 sums over 20,000 groups.
- **Cause.** Each path added a bound on namespaces for every bound that its ends had, so their number grew exponentially. And a batch had 8,192 rows however wide they were, and was booked only afterwards, or not at all.
- **Fix.** A variable keeps at most 64 bounds; leaving one out only prunes less. Batches of wide rows are shorter, and each step books the columns that it adds or copies. A thousand paths then still filled the heap, since each step of planning copied an array of all variables; those are now shared by pages. A wide shape books an estimate for its outline and plans when it is parsed.
- **Test.** `WideQueriesTest.manyPathsBetweenTwoVariablesAreAnswered` and `aThousandAggregatesAreAnsweredInShortBatches`
- **Cost.** A query with hundreds of variables asks the stores in more rounds. Not timed.
