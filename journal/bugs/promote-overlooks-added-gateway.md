# `promote` overlooked an added gateway

Status: fixed

- **Found by** a tester of standbys.
- **How it showed.** With the first gateway dead, `promote` took the site for lost, while an added gateway went on taking writes.
- **Cause.** Each process kept the gateways of the `cluster.json` that it had started with. The history, renewals and revocations missed added gateways too.
- **Fix.** [The list of nodes](../list-of-nodes.md) follows the ledger.
- **Test.** `ClusterNodesTest`, `ChangesWhileServingTest`
