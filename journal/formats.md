# Going back to the first release

*Superseded by [earlier releases' ledgers](ledger-migration.md) and [cluster levels](cluster-levels.md).*

The ledger's log gained kinds of commands under its old format number. The first release would have met an unknown command there, and a member sets aside a folder that it cannot open.

| Way to make it stop | |
|---|---|
| Raise the format in each node's label | It would guard every role. But the first release takes such a label for another node's, and under `cluster up` sets the data aside and starts empty. |
| Raise it in `cluster.json` only | An upgrade does not rewrite that file. Done as well, since new files have settings that the first release calls malformed. |
| **Rename the ledger's folder to `raft-2`** | Chosen. The first release already refuses that name, and with no ledger its replicas open nothing. One atomic rename, and no entry is rewritten. |

The first two were judged from the code. With the third, the released build was started on an upgraded folder of two nodes: it stopped with its message, and every file of the nodes kept its checksum.

For the way up, the released build wrote two clusters, which were then killed: one of three replicas and members with only logs, and one with a snapshot, a split, a mirror and a pinned shape.
Both gave the same quads at the same version afterwards, from the stores and from a copy, and took new writes. The second is kept as `old-clusters/format-1.zip`.
Its planner's log has samples and a pin, but no plan that had beaten its baseline.
