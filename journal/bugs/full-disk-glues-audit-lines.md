# After a full disk, the next audit event was glued to a cut line

Status: fixed

- **Found by** an independent test of the ledger's leads.
- **How it showed.** The `lost-lines` event followed half a line of `audit.jsonl`, so it could not be read as JSON.
- **Cause.** A write that fails may leave a part of its lines.
- **Fix.** A failed write is cut off again. What a power cut leaves, or a file that may only be appended to, is ended with a line break before the next event.
- **Test.** `AuditLogTest.aLineThatWasCutShortSpoilsNoLaterOne` failed without the line break. Only a script outside the suite, on a full file system, shows the cutting off.
