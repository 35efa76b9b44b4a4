# The list of nodes follows the ledger

**Problem.** The layout has the address of an added node, but not its roles, zone or port for clients. So each process went by the `cluster.json` that it had started with.

| Option | Against | Built |
|---|---|---|
| Read `cluster.json` again | On real machines nobody copies it to running nodes | No |
| Put roles in the layout | A new format, which waits for level 4 | No |
| Every node writes a setting as it starts | A thousand entries in a new cluster, which say what all know | No |
| A setting for each node that was added or moved | | Yes |

The command that adds a node writes it before the node starts, so a gateway is known before it takes a write. A node that an earlier release added writes its own after its upgrade. Until then it counts as a replica node, as it did before.

Gateways go by their latest catalog. Planners take few snapshots, so every change of the nodes ends with one of the layout, and they take a snapshot when its epoch is new.

**What stays as it started.** A gateway's parents in the tree of loads, its turn among a group's holders, and how often it exchanges statistics. These only spread work.
