# `drain` deleted mirrors and read-only replicas

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** After a drain no node mirrored the store, and its queries failed when its own node died.
- **Cause.** A copy was added only where the node voted. The layout knows a mirror only by its followers, and nothing could add one more.
- **Fix.** A new change of the layout extends a mirror to one node. Every new voter of a host gets its mirrors, and `drain` moves read-only replicas.
- **Test.** `OperatorCommandsTest.mirrorsAndReadOnlyReplicasMoveWithADrain`
- **Notes.** Letting `AddVoter` or a second `AddMirror` do it was rejected: old log entries would replay with another result.
