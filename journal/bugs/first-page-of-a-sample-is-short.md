# The first page of a sample was short

Status: fixed

- **Found by** a tester of answers, by reading the planner and then trying it on a cluster.
- **How it showed.** `DISTINCT ... ORDER BY ... LIMIT 20` over a subquery with a `LIMIT` of thousands gave 6 to 19 rows from a store of one shard.
- **Cause.** A store's cutoff runs its fragment twice, for the threshold and for the rows. The inner `LIMIT` kept other rows the second time.
- **Fix.** `Cutoffs.isInStore` asks whether the fragment is repeatable. Such a store now sends its whole sample, and the gateway cuts it.
- **Test.** `EvaluatedOnceTest.aStoreDoesNotRunASampleTwiceToFindItsFirstPage`. Small data gives the same sample twice, so it checks that the shortcut is not taken.
