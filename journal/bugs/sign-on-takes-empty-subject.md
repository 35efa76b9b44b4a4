# Sign-on took a token with an empty subject

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A JWT with `"sub": ""` was accepted. All such users would share idempotency keys and running requests.
- **Cause.** Only a missing `sub` was refused.
- **Fix.** A blank one is refused too.
- **Test.** `CallersTest.groupsGiveRightsAndOnlyTheProvidersFreshTokensPass`
