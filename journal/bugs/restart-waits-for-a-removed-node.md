# A full restart waited for a node that had been removed

Status: fixed

- **Found by** tests of operations.
- **How it showed.** A node was added, never got a shard, and was removed. After the next stop and start every request got 503, and the advised command was refused.
- **Cause.** A cold start waited for each replica node of the member's own `cluster.json` that had never held a shard.
- **Fix.** It does not wait for a node that the log has marked as drained and has no address for. Logs of 0.4.0 already have both. If the node is still unknown, the message says to copy `cluster.json`.
- **Test.** `RestartScenesTest.aRemovedNodeThatNeverHeldAShardIsNotWaitedFor`
