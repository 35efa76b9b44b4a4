# A token named like a secret hid its user in the audit log

Status: fixed

- **Found by** tests of [an earlier fix](audit-log-holds-a-live-secret.md), before its release.
- **How it showed.** Writes by a token named `hs_` and 32 digits had the caller `[secret]`.
- **Cause.** Secrets were sought in the whole line, also in the names of callers and graphs.
- **Fix.** They are sought only in paths, parameters and command lines. A whole secret is refused as a token's name.
- **Test.** `AuditLinesTest.aNameThatResemblesASecretHidesNeitherCallerNorGraph`
