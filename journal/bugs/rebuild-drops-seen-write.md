# A query saw a write that a rebuild then dropped

Status: fixed

- **Found by** the fault checker (seed 9906), then an independent test of the ledger.
- **How it showed.** Balances from a copy that no later state explained.
- **Cause.** A version was readable once the members knew it, before any replica did.
- **Fix.** `LastingReads` has a query wait until a majority of each shard has synced the commits to its predicates. `Confirmations` asks the voters, one question per shard at a time, and the ledger, which writers tell within 0.2 s. If the voters are silent, it has the nodes of another store note the commits' proofs. The first version lacked that, and an independent test showed that a store killed amid writes silenced its mirrors and copies (`dying-store-silences-mirrors`). If that fails too, the query runs on the replicas and fails only if it asks that store. Cache hits do not wait.
- **Test.** `LostHistoryTest.aQuerySeesNoWriteThatOnlyTheLedgerKnows`. It failed on the code before the fix. Seed 9906 now passes: six episodes, 51,218 answers.
- **Notes.** Not chosen: finishing every staged write in a rebuild, which revives refused ones, and asking gateways, which may die too. Cost: under 165 writes a second to the queried predicate, on six cores of a busy machine and one run each, queries took 2.9 ms (p99 12.6) against 3.2 (11.3) on 71a98886, and writes 21 ms (p99 50) against 22 (44). That is within the noise. Higher rates and many gateways were not measured: each gateway asks each written shard.
