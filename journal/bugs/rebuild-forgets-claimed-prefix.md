# A rebuild forgot claimed prefixes

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** A new graph under the prefix went to the default store.
- **Cause.** Only the ledger kept claims.
- **Fix.** As for [rebuild-forgets-created-graph](rebuild-forgets-created-graph.md).
- **Test.** `LostHistoryTest.homesWithoutQuadsAndClaimsOutliveARebuild`. It failed on the code before the fix.
