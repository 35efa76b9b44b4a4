# A clear keeps no state for what several small writes add just before its commit

Status: fixed

- **Found by** the work on [a load before a clear](load-before-clear-not-counted.md).
- **How it showed.** Two loads of 1,000 triples commit between the count of a `DROP GRAPH` and its commit. It clears 2,001 triples, and keeps no state for a rollback. The same holds for a load that overtakes the clear's fourth attempt.
- **Cause.** The ledger checks each write by itself against the count, and only in the first three attempts.
- **Fix.** A store of one shard counts as it applies the clear. In any other, the count is an ordinary read, which every insert changes, in every attempt. [The options and their costs](../keeping-states.md).
- **Test.** `BulkWritesTest.evenIfItComesInSeveralSmallLoads`
