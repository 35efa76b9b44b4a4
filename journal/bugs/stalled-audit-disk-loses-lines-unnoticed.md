# A stalled audit disk raised no alert, and a restart lost its lines without trace

Status: fixed

- **Found by** tests of the audit log.
- **How it showed.** 200 acknowledged writes had no line, no mark and no metric.
- **Cause.** Only lines that overflowed the queue counted, and the count lived in memory.
- **Fix.** `hindsight_audit_overdue_lines` shows a stall, and fires the alert. A file `open-audit` lies beside the log until it is closed whole. A start that finds it writes a `lost-lines` mark, which covers crashes too. Rotation and new files are synced.
- **Test.** `AuditLogTest.linesThatAStalledDiskNeverTookShowBeforeAndAfterARestart`, `aRunThatWasNeverClosedLeavesAMark`
