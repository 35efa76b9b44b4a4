# An override, then a rebuild, kept half of a transfer

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** Balances of 90 and 100.
- **Cause.** A ledger that the replicas had not confirmed told them of its raised floor, and they dropped a staged batch.
- **Fix.** A member answers for a shard's commits only once it is confirmed, and gives a waived shard no floor.
- **Test.** `LostHistoryTest.aLedgerThatTheReplicasHaveNotConfirmedTellsThemOfNoFloor`. It failed on the code before the fix.
