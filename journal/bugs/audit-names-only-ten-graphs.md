# An audit line named ten graphs, with no sign of more

Status: fixed

- **Found by** tests of the audit log.
- **How it showed.** Nothing showed that a load had written to a second store.
- **Cause.** The list was cut at ten, with no count.
- **Fix.** A line names every store, and up to 256 KiB of graphs, with their count and a mark if there are more.
- **Test.** `AuditLinesTest.allGraphsAndStoresAreNamed`
