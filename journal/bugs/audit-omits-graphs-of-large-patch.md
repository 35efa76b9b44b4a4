# The audit line of a large patch omitted graphs that it deleted from

Status: fixed

- **Found by** tests of the audit log.
- **How it showed.** A graphless `D` row deleted from store genes, and the line named only drugs.
- **Cause.** Each kind of write made its own notes, before the real write was built.
- **Fix.** `Commits` makes every write's notes, with `WriteNotes`, from the write and the load that it commits.
- **Test.** `AuditLinesTest.aLargePatchNamesTheGraphsOfItsGraphlessDeletions`
