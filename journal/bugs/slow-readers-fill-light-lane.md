# One client's slow downloads made a gateway refuse everybody

Status: fixed

- **Found by** an independent test of overload.
- **How it showed.** With 300 slow downloads of a light query on one event loop, all of another client's look-ups got 429.
- **Cause.** Only a heavy query gave up its place while it waited for its client.
- **Fix.** Every request does, along with the places that it kept in earlier lanes. Its wait does not count as the gateway's lateness. The memory account bounds how many there are.
- **Test.** `CallTest.aLightQueryHoldsNoPlaceWhileItWaitsForItsClient`.
