# The audit line of a taken graph omitted the store that took it

Status: fixed

- **Found by** tests of backups.
- **How it showed.** After `/claim?store=b&take=true`, `stores` named only the graph's former store.
- **Cause.** The line named each graph's present home, which this write changes.
- **Fix.** It also names each home that the write gives.
- **Test.** `AuditLinesTest.takingAGraphNamesBothStores`.
