# The difference of a replacement

## The problem

A replacing load cleared its store and added the file. For 100 changed triples of 788,067, the change stream and every backup got 1,576,134 rows, and copies and views were built again.

## Where to compare

| Option | Judgement |
|---|---|
| Replicas compare as they apply | No race. But every replica still builds and ships all segments, and the commit's record cannot say which predicates are untouched, so copies and views gain nothing. |
| The gateway keeps a hash of each quad | Less scratch, but it needs a second scan for the deleted quads, and a collision loses a change. |
| The gateway sorts both sides | Sorting long terms costs more than hashing them. |
| The gateway joins both sides by hash partitions | Chosen. Only this was built. |

Both sides go to 1,024 partitions by subject, each term written as what follows the prefix that it shares with the one above. Partitions by subject keep a record's quads together for the segments. The stored side is read while the file arrives.

## Reading the store

The first form asked a query for all quads. On 20 million triples, with one replica and everything on two cores, the load then took 59 s where clearing and adding took 30 s. The profile showed the query's own work: fingerprints for failover, and interning every term twice. Reading the segments that replicas lend, as a serving copy's build does, brought that to 43 s, and the replica only sends pages. A query remains for a small graph of a large store.

## Making it no slower

Each figure is one run on two cores of a busy host, with one replica, a gateway heap of 1 GB, and 0.1% changed. Except in the last row, the difference began right after the first load, whose merges then took a fifth to a third of the cores.

| Change | Triples | Difference | First load |
|---|---|---|---|
| As above | 20 million | 42.9 s | 29.1 s |
| Rows are sorted by subject in runs, so the dictionary is read in order; the join has twice the threads | 20 million | 36.9 s | 34.0 s |
| The join looks rows up in batches of 64, whose cache misses overlap. That nearly halved it. | 20 million | 29.8 s | 33.0 s |
| The same, as a refresh | 100 million | 170 s | 130 s |
| 1,024 partitions, and the first load's merges left to end | 100 million | 102 s | 147 s |

At 100 million a partition no longer fitted its table, and was decoded once for each pass. So there are now 1,024 partitions in place of 256. What that gains by itself was not measured. The first load stands in for a replacement of everything, which took as long or longer at 20 million. Not tried: a number in place of each pair of predicate and graph, which are a third of a row.

Through a difference of 5 million triples, all 201 look-ups came from the serving copy, and all 201 aggregates over untouched predicates from their view. Neither was built again.

## Races

The difference is right only for the snapshot that was read, so the ledger checks that the store or graph is unchanged. After a loss the stored side is read again, with the right of way if a try takes under five seconds. After three tries, or two slow ones, the load clears and adds as before, which cannot lose. Patching the difference from the change stream was not built: it still needs a quiet moment to commit.

## Blank nodes

Each file's blank nodes are new, so they would always differ. Keeping a file's labels would be wrong, since `_:b0` may be another node tomorrow, and other graphs may point at it. Instead the components that blank nodes join are matched by a canonical form, whose equality proves an isomorphism. It is in memory, so past a share of the heap they are all rewritten. Only a refresh does this: in a load it [joined the file's nodes to other graphs](bugs/replace-keeps-a-shared-blank-node.md).

## What was nearly missed

- Repairs replay later writes on an earlier state. A replacement used to spell all of its content; a difference lacks the quads that a bad write had added and the file has too. So the write carries a mark, and the replay gives each quad that was named since the bad write the state that it had after the replacement.
- A replacement keeps a state for a rollback however little it changes. Replicas knew one by its cleared graphs, and now also by that mark.
- Only emptying a store releases its prefixes, so a load that leaves one unused still replaces everything.
