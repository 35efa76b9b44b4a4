# Behind nginx an applied DELETE was answered as not applied

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A gateway committed a DELETE and crashed. nginx sent it to another, which had no ledger majority, and the client got `WRITE_NOT_APPLIED`.
- **Cause.** That of [the console's case](console-repeat-says-not-applied.md): the second gateway spoke only of its own try.
- **Fix.** The same. A proxy is known by `X-Forwarded-For`, `Forwarded` or `Via`, so no balancer's file changes.
- **Test.** `WriteOutcomesTest.theRefusalOfWhatMayBeAnUnseenRepeatSaysNothingOfTheFirstTry`
