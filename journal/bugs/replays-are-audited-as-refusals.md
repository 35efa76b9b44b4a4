# A warm-up filled the audit log with refusals

**Found** by an independent test, which restarted a gateway whose clients had used `SERVICE`.

**Symptom.** Four restarts left 1,603 lines that said an anonymous caller had been refused with `ADDRESS_NOT_ALLOWED`. No client had sent those requests, and they used up the allowance for real anonymous refusals.

**Cause.** A replay may call no endpoint, so one with `SERVICE` fails with 403. The router for replays shared the real one's audit log. The test had only `SERVICE SILENT`, which does not fail.

**Fix.** That router has no audit log.

**Test.** `WarmupTest.aRestartedGatewayReplaysItsHistoryBeforeItIsReadyAndNobodyHearsOfIt`.
