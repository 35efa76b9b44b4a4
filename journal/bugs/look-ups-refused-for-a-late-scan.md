# A client's look-ups were refused while one of its scans was late

Status: fixed

- **Found by** an independent study of `FeatureFaultsTest` on slow cores, where this rule gave nine in ten refusals.
- **How it showed.** On a ninth of a core, up to 461 of 960 look-ups got 429 beside a few scans of 60 ms. None did when another client sent the scans.
- **Cause.** `Lateness` shut out all of a client's queries to make room for its late one, however short the queue.
- **Fix.** It rations only slow queries and writes. The late query gets its room from [its pace](../pace.md).
- **Test.** `HeavyBurstTest.aStarvedLoopTakesOnlyLightQueriesOfAClientUntilItsLateOnesHaveEnded`
