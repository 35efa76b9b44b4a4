# A query of 1,000 paths took over half a minute

Status: fixed

- **Found by** the work on [wide queries](wide-queries-kill-gateway.md).
- **How it showed.** With `VALUES` for their subject, 450 paths took 900 rounds to the stores, and 1,000 took 145,000.
- **Cause.** In a group of hundreds of items, the optimizer costs only some of the next moves. It took the first ones, and where `VALUES` was not among them, the plan began with every node of the graph. The short batches of wide rows, which were the first suspect, only multiplied that.
- **Fix.** It takes those that join what is bound first, and those with two open ends last. Smaller groups are planned as before. On three busy cores, a cold gateway now takes 2 s on a copy and 8 s on the stores.
- **Test.** `WideQueriesTest.aThousandPathsStartFromTheValueThatTheyAreGiven`
- **450 filtered patterns** were said to be as slow on a copy, and are not. On real processes that shared three busy cores, 200 rows took 5 s on a copy and 4 s on the stores, in a cold gateway. Their probes grow in step with the patterns: 60,000 for 100, 276,000 for 450 and 442,000 for 1,000. `hundredsOfFilteredPatternsProbeACopyAFewTimesForEachRow` keeps it so.
