# A paused store gave 504 or 429

Status: fixed

- **Found by** tests of queries.
- **How it showed.** With a store's only replica paused, a query with `timeout=3` got 504, which the manual keeps for a request's own work. Those that queued behind it got 429.
- **Cause.** The network gives up a silent node after 5 s, and told nobody before that.
- **Fix.** `Network.isSilent` says that a ping has gone unanswered, from 1.5 s on. A query still waits for seven eighths of its time, since the pause may end, and then gets 503 with the store's name. So does one that the store's queue refuses. A busy replica answers pings.
- **Writes,** a test then found, still got 429 until 5.5 s. `ReplicaCensus.isDown` now counts silent voters as lost. That was not enough while each loop knew only its own pings, so loops now share them.
- **What remains.** In the first 1.5 s, nothing tells a pause from slow work.
- **Tests.** `BusyReplicaTest`, `ReplicaCensusTest`, `SilentPeerTest.aFrozenNodeIsKnownToBeSilentBeforeItIsDropped`
