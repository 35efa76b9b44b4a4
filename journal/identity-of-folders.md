# The identity of folders

Versions, the history's name and the id in `cluster.json` are all the same after a cluster is wiped and filled again. So a folder from before the wipe passed for an old one.

The identity is the number of the cluster's **first era**. It has 32 random bits, an unforced first era begins only once every node has been found empty, and every log already lists it. So logs of 0.4.0 have it with no conversion. At level 2 the leader sends it to every replica node, which notes it beside its promise and in each shard's folder, data and log.

- A running cluster: the node moves foreign files to `foreign/` and goes on as an empty one. It does so only once a majority of members have named the sender's era.
- A cold start: the cluster with most keepers' logs is chosen, and all other folders count as empty. The usual quorum then needs a sound majority, so a wrong choice can only wait. With a tie, or with most members and some keeper against most keepers, an operator chooses: two foreign keepers beside a sound ledger look just like one foreign keeper beside a foreign ledger.
- A first era that never settled, or that was forced, names no cluster. The nodes that a forced start did not hear may hold its own earlier writes, and must fence their stores as before.

| Turned down | Why |
|---|---|
| `Catalog.origin`, the first small write's id | A cluster that only loads has none, and a keeper does not execute its log |
| One label for the node's whole folder | One shard's folder can be swapped alone |
| Refusing to start on a foreign folder | The node learns it only from the ledger, which may be waiting for that node |
| Deleting foreign files | The operator may have meant to bring all the old disks back |

The catalog forgot its first era after 256 cold starts. At level 2 it keeps it. In a cluster that had already forgotten it, keepers' logs are still told apart, and shards' folders only by the ids of their writes.
