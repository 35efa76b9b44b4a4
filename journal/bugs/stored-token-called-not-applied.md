# A token that was stored was called not applied

Status: fixed

- **Found by** tests of clients.
- **How it showed.** A token that expires at Java's last instant got 500 with `WRITE_NOT_APPLIED`, but was stored. `GET /tokens` then gave 500 until it was revoked.
- **Cause.** Its end was rounded up to a second that no instant has, and printing it failed. Nothing marked the request as applied once the token was stored, so a loss of the ledger just then gave the same false answer.
- **Fix.** The end stops at the last second. A failure of the ledger after the token is stored gives `WRITE_OUTCOME_UNKNOWN`, and says to revoke the name.
- **Tests.** `CallersTest.aTokenEndsByItselfAndNoLaterThanItsMaker` and `TokensTest`. The outside test's case now holds.
