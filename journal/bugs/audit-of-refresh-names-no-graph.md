# A refresh's audit line named no graph

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** A search of the log by graph or by `stores` found no write.
- **Cause.** The refresh built its own line.
- **Fix.** It uses `WriteNotes.of`, as other writes do.
- **Test.** `SourceLeaksTest.theAuditLogNamesTheGraphsOfARefresh`
