# A waiting query could see a write that a rebuild had dropped

Status: fixed

- **Found by** the seeded simulation of lost ledgers.
- **How it showed.** A query waited for a commit to be confirmed. The ledger was rebuilt without it, and a commit of the new history released the query.
- **Cause.** Any higher confirmed version counted.
- **Fix.** After an operator's skip, queries of earlier snapshots are no longer released, and fail.
- **Test.** `RandomFaultsTest.noLossOfTheLedgerBreaksAPromise`. Five of 500 seeds failed before the fix, at least three of them for this.
- **Notes.** Not shown on a real cluster, where a query waits four seconds at most unless its gateway is paused.
