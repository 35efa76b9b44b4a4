# The audit line of a store's replacement named one cleared graph of four

Status: fixed

- **Found by** tests of the audit log.
- **How it showed.** It named only the store's own graph. A rollback and `CREATE GRAPH` named none.
- **Cause.** The notes were made before the real write was built, or never.
- **Fix.** `Commits` makes every write's notes, with `WriteNotes`, from the write and the load that it commits.
- **Test.** `AuditLinesTest.creationsReplacementsAndRollbacksNameTheirGraphs`
