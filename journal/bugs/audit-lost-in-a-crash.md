# A crash lost the audit lines of acknowledged writes

Status: fixed

- **Found by** the manual, which stated it.
- **How it showed.** The file did not yet hold the line when the client had its 200.
- **Cause.** Lines were queued after the response, written ten times a second, and never synced.
- **Fix.** A successful change waits until its line is synced. Lines that wait together share a sync. After a second without the disk, nothing waits until it answers again.
- **Test.** `EndedAccessTest.anAcknowledgedWriteIsAlreadyAuditedUnderItsOwnGraphs`
- **Notes.** Cost: one more sync in the latency of each write. No power cut was tried.
