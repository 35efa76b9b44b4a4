# `remove-node` removed a node that a drain was filling

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** Both exited with 0, and a store's only copy was on the removed machine.
- **Cause.** The removal looked for shards before it took the folder's lock, and the drain went by the nodes that it had read at its start.
- **Fix.** Both now check and act under that lock, as do `add-replica`, `add-store` and `rebalance`.
- **Test.** `OperatorCommandsTest.aNodeIsNotRemovedAndGivenAReplicaSideBySide`
- **Notes.** Two operators with separate copies of the folder are not kept apart.
