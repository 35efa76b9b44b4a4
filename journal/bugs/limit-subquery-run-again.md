# A subquery with LIMIT picked other rows for each batch

Status: fixed

Found by an independent test of queries. With replicas that read in different orders, a joined `LIMIT 100` gave 80 to 111 rows.

**Cause.** The subquery travelled in a fragment that was sent for each batch. Four other ways ran it again: a seeded subquery forgot its keys, a long scan dropped all tables with its terms, `GRAPH ?g` ran its body for each batch, and so did a subquery in `EXISTS`.

**Fix.** `Volatility` says what is not repeatable. That travels only in a fragment that is sent once. Elsewhere `OnceOperator` runs it once for each key at the gateway, and keeps the solutions, as terms if the run forgets its ids.

**Test.** `EvaluatedOnceTest`. `DifferentialTest` now draws such queries, and accepts only an answer that one evaluation could give.

**Cost.** A joined subquery with `LIMIT`, `OFFSET`, `SAMPLE` or `GROUP_CONCAT` stays in memory to the end of the query, and in a store of one shard its modifiers now run at the gateway.

**Siblings,** tried later on a real cluster. `OFFSET`, `SAMPLE`, `GROUP_CONCAT` and a subquery of 40,000 rows gave the right count 30 times each, after a restart of a replica. So did such bodies inside `SERVICE`, three times each.
