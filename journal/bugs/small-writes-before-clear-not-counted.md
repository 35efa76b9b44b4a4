# A clear keeps no state for what several small writes add just before its commit

Status: open

- **Found by** the work on [a load before a clear](load-before-clear-not-counted.md).
- **How it showed.** Two loads of 1,000 triples commit between the count of a `DROP GRAPH` and its commit. It clears 2,001 triples, and keeps no state for a rollback. The same holds for a load that overtakes the clear's fourth attempt.
- **Cause.** The ledger checks each write by itself against the count, and only in the first three attempts.
- **Fix.** None. A check of every insert, in every attempt, gave the right count, but starved clears. With 32 clients on one graph of a real cluster, one clear in 13 was refused after 30 attempts, and others took 6 s. The ledger would have to add up the inserts, which changes its commands. Rejected on paper: a replica could count as it applies the clear, but a write to a shard never reads, and one shard of several cannot know the total; and a check of every insert in the first attempt alone would miss a graph that is written all the time.
- **Test.** `BulkWritesTest.evenIfItComesInSeveralSmallLoads`, expected to fail.
