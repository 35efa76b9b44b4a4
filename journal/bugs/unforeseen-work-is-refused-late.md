# Work that nobody could foresee is refused late

Status: open

- **Found by** simulations of admission.
- **How it shows.** A request is let in, turns out to be hopeless, and [gets 429 then](../late-refusals.md), after more than a second.
- **Cause.** What dooms it is not known in its first second. Each test below asks for a refusal on arrival, and is expected to fail.

| Test | Why no rule passes it |
|---|---|
| `LongWorkTest.queriesThatAreSlowedOnlyLaterAreCarriedThrough` | For two seconds its input is that of `aBurstIsCutToWhatEndsInTime`, which needs 15 queries to be let in. The loop then gets ten times slower, and their 130 s of work has 19 s. |
| `WriteGateTest.rivalsOnFourColdGatewaysAreNoMoreThanCanWinInTime` | Four gateways with the same input must decide differently. Otherwise each new gateway must refuse its first update. |
| `LongWorkTest.newQueriesThatWereLetInAreCarriedThrough` | Queries predicted at 0.2 s take 10. Only two could be let in with 21 s to spare, while `aSlowedBurstThatHasTimeIsServedThoughLongerQueriesCameBefore` needs seven with the equal of 12 s. A limit of two for a gateway's very first heavy queries would pass both, and help no later shape. |
