# A waived store was skipped on an old proof

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** 200 with one store's row alone.
- **Cause.** A waiver left no mark in the catalog.
- **Fix.** The catalog marks the store (`Waivers`), and gives its shards a last commit that no copy can have. A query that may read the store fails by name.
- **Test.** `LostHistoryTest.aWaivedStoreIsNeitherSkippedNorWrittenUntilItHasConfirmedTheLedger`. It failed on the code before the fix.
- **Notes.** Cost: until the store is back or dropped, every query over all graphs fails. `OldLedgerTest` expected such a query to be answered, which was the bug; it now names the other store's graph.
