# A provider's new key was refused unless it had a new name

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** Good tokens got 401 for five minutes. A null `sub` was accepted, and other nulls gave 500.
- **Cause.** The library fetched keys again only if no name matched.
- **Fix.** A token that no key verifies has the keys fetched again, at most twice a second. Null claims and headers give 401.
- **Test.** `EndedAccessTest.aProvidersNewKeyWorksUnderTheOldOnesName` and `tokensWithNullsAreRefused`
