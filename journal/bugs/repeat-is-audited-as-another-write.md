# A keyed repeat was audited as a write that never happened

Status: fixed

- **Found by** tests of the audit log.
- **How it showed.** Its line said that five triples were deleted.
- **Cause.** The writer gave a version, and did not say that it was an earlier try's.
- **Fix.** It says so, and the line then has `repeat` and no changes. The line stays, since the first try's gateway may have died before writing one.
- **Test.** `AuditLinesTest.aRepeatClaimsNoChange`
