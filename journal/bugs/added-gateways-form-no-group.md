# Added gateways formed no group

Status: fixed

- **Found by** a tester of large clusters.
- **How it showed.** Six gateways, of which four were added, stayed one group, and half of the queries asked the stores.
- **Cause.** The planner never asked a gateway that its configuration lacked.
- **Fix.** [The list of nodes](../list-of-nodes.md) follows the ledger.
- **Test.** `ClusterNodesTest`
