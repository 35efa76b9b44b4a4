# A 403 for an address was not audited

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** Five refused `SERVICE` calls left no line.
- **Cause.** The router tested two codes, not the status.
- **Fix.** It tests the status.
- **Test.** `EndedAccessTest.aRefusedAddressIsAudited`
