# An idle gateway could not read the version before a `DROP ALL`

Status: fixed

- **Found by** a lead on reading past versions.
- **How it showed.** `version=V` got `VERSION_GONE` at once, if a store with prefixes had been emptied since, and the gateway heard of no version between V and that. It was shown in a unit test only.
- **Cause.** A past version needed a catalog from before the emptying, and only gateways that heard one kept it.
- **Rejected.** The present catalog with the released prefixes put back. It cannot tell which names another store has taken since, so a graph could read as empty.
- **Fix.** A graph changes its home only when its store is emptied. So such a read looks for every graph in its present home and in each store that has been emptied since, and asks those stores for their graphs' names. No catalog is kept for an emptying any more.
- **Cost.** Such a read asks more stores, and needs them to be up.
- **Tests.** `PastCatalogsTest.anIdleGatewayReadsTheVersionBeforeAStoreWasEmptied`. `GraphHomesTest.anEarlierVersionHasAGraphThatHasSinceLostItsHome` checks the answers.
