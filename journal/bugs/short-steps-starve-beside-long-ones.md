# A query with short steps starved beside work with long ones

Status: fixed

- **Found by** `FeatureFaultsTest`, on its usual cores.
- **How it showed.** One grouped query got 429 after 8.8 s, in which it had computed for 73 ms. Later searches were answered meanwhile.
- **Cause.** That run had no trace. Traced runs on starved cores showed such queries waiting 5 to 7 s for 125 to 200 steps. Shares took turns by steps: the query had 0.15 ms, and then a search of the replica on the same loop had 40 ms. Besides, a view's fill in the background had no pace, though queries waited for it.
- **Fix.** Shares get equal time (`FairQueue`). A starved loop keeps its usual slices. A fill keeps the pace of the query that began it. [A starved loop also lets in less](../pace.md#starved-loops).
- **Tests.** `RunQueueTest.aClientWithShortStepsGetsAsMuchTimeAsAnotherWithLongOnes`, `ViewsTest.aFillInTheBackgroundKeepsThePaceOfTheQueryThatWaitsForIt`
