# A backup's list of graphs was older than its data

Status: fixed

Found by an independent test. With a replica paused and `/ready` polled, `restore --store` lost graphs, and `restore` put them in the default store.

**Cause.** `/stores` shared a round of probes that had begun before the request, with its catalog.

**Fix.** It waits for another round if the shared one is older than a fresh snapshot. A restore refuses a graph that its manifest lacks.

**Test.** `GraphHomesTest.theListOfStoresHasEveryGraphThatWasAcknowledged`.
