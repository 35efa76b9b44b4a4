# Cluster levels

## The problem

Every upgrade up to 0.4.0 stopped the cluster: a hello had to match byte for byte. Loosening that alone would have been unsafe. The ledger's rules came from the binary, so members of two releases could judge one entry differently.
Reading the code also showed five places that took a later release's file for damage. A member set its Raft folder aside, a keeper counted as empty, a shard's provenance was rewritten, a serving copy was deleted, and a local node moved its data away as another node's.

## The decision

As in Kafka, a release has a range of levels and the ledger logs one. Rules follow `Catalog.level()`. The open question was how the level reaches nodes that hold no catalog, which is most of them. These options were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| `--finish` tells each node | It can be killed midway, and misses a node that is down. |
| The level is part of the layout, which every node follows | A message of the new level can overtake it, and it is gone while the ledger is down. |
| Each connection agrees on a level in its hello | Connections outlive a rise, and files are not covered. |
| A hello, ping or pong carries the level, and one is sent ahead of the next message after a rise | A level is a fact that only grows, so anyone may pass it on. It costs a volatile read for each message, and no bytes: those frames had an unused call id. |

A node notes a level in its folder before it uses it. So an old release can refuse the folder without opening any other file.

Two cases shaped the rest:

- **A node that was down** has no note. It therefore asks the ledger's members before it claims its folder, for two seconds at most. If none answers, it runs on files that are all of its own level, and ends when it first hears of the rise.
- **A forced start can lose the entry** that raised the level, while files of that level exist. Each node's report to a cold start comes after its level, so the era's first entry takes the highest that was heard.

The note is written on the thread that hears of the rise, which holds up the network for one sync in each upgrade. Writing it aside would need two levels in each node, one heard and one usable.

## How it is checked

`RollingUpgradeTest` compiles six patched sources into a release with a level 2. It upgrades three nodes under clients that never retry, takes one back, and finishes while that one is down. Then it starts cold, and forces a start from logs that lack the rise.

## Types in the catalog

Operations on stores used to travel among a record's graphs, as the literals `true`, `false`, 0, 1 and 2, and claims as strings. They are now `StoreOperation`s. Emptied stores, released prefixes, the origin, mirrors and the old gaps have left the string settings, so a forced start needs no list of their keys to keep them.

Converting on reading looked sufficient for old logs, and was not. Old ledgers logged refused commands too, so a replay must judge each as they did. The literals had been hashed into the table of changed graphs, where each shares a bucket with one graph in 16,384, and the hidden settings had counted towards the limit on settings. The replay still does both.

Root hashes and the lease remain settings.
