# Revoking by secret wrote the live secret to the audit log

Status: fixed

- **Found by** tests of the audit log.
- **How it showed.** `token revoke SECRET` failed, and its path was logged.
- **Cause.** Paths and command lines were logged as they came.
- **Fix.** Paths, parameters and command lines lose whatever has the form of a token. A root token has no fixed form, so a failed `/tokens/NAME` also loses a long name, or root's secret. Command lines lose Java options, and the passwords and query strings of addresses.
- **Test.** `AuditLinesTest.aSecretInPlaceOfANameIsLeftOut`, `ChangeCommandTest`
