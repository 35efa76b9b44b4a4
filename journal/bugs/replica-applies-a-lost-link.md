# A replica applied a lost commit in the place of a new one

Status: fixed

- **Found by** the seeded simulation of lost ledgers.
- **How it showed.** Replicas had heard of a commit, but not of those before it. The ledger was put back, passed its roll call, and gave those versions again. When a replica reached the version before, it applied the lost commit and passed over the new one, which a query had seen in another store.
- **Cause.** The roll call asked only what a replica had applied.
- **Fix.** A replica also testifies to the last commit that it has been told to apply, so the ledger asks for a rebuild.
- **Test.** `LossScenesTest.aCommitThatReplicasHaveOnlyHeardOfStopsAnOldLedger`, which failed without the fix.
- **Notes.** Not shown on a real cluster. [What the roll call cannot hear](cold-start-gives-an-unheard-version-again.md) was fixed later.
