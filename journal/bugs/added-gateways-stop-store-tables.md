# Added gateways stopped the stores' tables

Status: fixed

- **Found by** a tester of large clusters.
- **How it showed.** After three `add-gateway`, no store got tables.
- **Cause.** The planner took every added node for a replica node, so most of those seemed silent. Removed ones counted too.
- **Fix.** [The list of nodes](../list-of-nodes.md) has each node's roles.
- **Test.** `ClusterNodesTest`
