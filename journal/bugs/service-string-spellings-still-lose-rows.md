# Equal solutions of the two spellings of a string were taken for repeats

Status: fixed

- **Found by** tests of the fixes for plain use.
- **How it showed.** Two rows for three, and one for 151 at an endpoint with a limit.
- **Cause.** [The fix](service-string-keys-miss-typed-strings.md) guessed the kind of endpoint from repeats.
- **Fix.** The endpoint is asked once whether they are one term. Cost: one more request for a `SERVICE` with string keys.
- **Test.** `ServiceAsOneCallTest.aStringFindsItsMatchesOnceInEitherSpelling`.
- **Since then,** one rule has replaced this fix: [keys only narrow](../service.md#keys-only-narrow).
