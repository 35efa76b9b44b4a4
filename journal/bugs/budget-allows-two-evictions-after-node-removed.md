# After a node was removed, the disruption budget allowed two evictions

Status: fixed

- **Found by** tests of deployments.
- **How it showed.** The removed node's pod stayed ready, two ledger members were evicted, and writes got 503.
- **Cause.** The budget counted the nodes of `cluster.json`, but selected every pod that was ever applied.
- **Fix.** It selects pods by name. `remove-node` notes the removal, and a removed gateway fails `/ready`. The guide says to delete the node's objects, its Secret too.
- **Test.** `KubernetesTest`, `ReadyRolesTest`
