# A stopped node lost its roles

Status: fixed

- **Found by** tests of the console.
- **How it showed.** With the ledger down, the Stores page listed a node with only some of its roles.
- **Cause.** `/nodes` gave the roles for which this gateway depends on a node. So no other node was a gateway, and without a layout none was a replica. It did so for running nodes too, but the page shows roles only in an outage.
- **Fix.** A listed node has all its configured roles.
- **Test.** `KnownNodesTest.aStoppedNodeIsListedWithAllItsRoles`
