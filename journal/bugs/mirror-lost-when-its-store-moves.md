# A mirror had no copy once another left its node

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `drop-replica`, or `drop-mirror` of another host on the same node, the mirror followed nothing, and a dead store gave 503.
- **Cause.** A node has one copy of a shard, and only a new voter of the host looked for mirrors that lacked theirs.
- **Fix.** `drop-replica`, `drop-mirror`, `drop-store` and `drain` end by completing every mirror.
- **Test.** `OperatorCommandsTest.aMirrorGetsItsCopyOnceItsStoreOrAnotherMirrorLeavesTheNode`
