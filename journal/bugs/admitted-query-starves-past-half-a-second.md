# A query that was let in starved once it had computed for half a second

Status: fixed

- **Found by** `FeatureFaultsTest`, on a host whose cores were 2.4 times slower.
- **How it showed.** Searches and large panels got 429 after 9 s, with "the request has waited for others for 8 s".
- **Cause.** They need about 0.35 s of CPU time, and there 0.8 s. A starved query kept its priority only for its first 0.5 s on a gateway, and 0.08 s on a replica. After that it got a tenth of a loop that had a third of a core.
- **Fix.** [A pace](../pace.md) that follows what the query is expected to need.
- **Tests.** `RunQueueTest.anOverdueFiberGoesFirstWhileItIsOwedWork`, `PaceTest`
