# Any number of named graphs

## The problem

Every graph's name was in the ledger and in each gateway's catalog, for ever, and the 250,001st was refused. Reading one graph needed an index that each process built in its heap,
and a serving copy had to leave such reads to the stores.

## Where a graph's home is kept

Three things rest on a graph having one home that every gateway knows without asking: a write's route and rights, the rights filter in a serving copy, and a copy's stores catching up in any order.

| Option | |
|---|---|
| No home: a graph is a column, in any store | Not built. A delete or clear goes to every store, quads need the repeat check that triples have, and a copy can tell neither whose a row is nor in what order to apply two stores' commits. |
| Homes as data: ask the stores, and commit if nobody made the graph meanwhile | Not built. Each new graph costs a round to every store and needs them all up, and a load of 10 million must check each name against writes that go on. The copy still cannot filter. |
| A fingerprint of each name in the catalog | Not built. It is 80 MB in every gateway and snapshot, and still for ever. |
| **Names while they fit, then prefixes** | Chosen. `home(graph)` stays a local function, so routing, rights and copies did not change. |

A claim moves no graph, since a name with no home has no quad, and names that other stores have under it stay listed. So it needs no check against data. It is made only where a write would
have been refused, so nothing that worked before is placed otherwise. The gateway chooses the prefixes and the ledger only checks them: choosing in the ledger would have frozen the heuristic into the meaning of its log.

The price: two stores cannot both go on making graphs under one prefix, such as `urn:uuid:`, once one has claimed it. The other gets a `CONFLICT` that names the prefix. I worked out a way to hand single empty names over, and
left it: each handover is a barrier that a lagging copy cannot cross.

**Emptying.** `DROP ALL`, a replacement and a rollback listed the graphs to clear. For a store with prefixes they are now one mark in its shards, and give its prefixes up. That is the only time that a home changes,
so it ends serving copies, as dropping a store does. Three things had to learn of it: a load that relied on a prefix, a limited token's write that was checked under one, and a backup, whose list of homes is taken after its data.

**Rebuilding the ledger.** Replicas do not know the prefixes, so the rebuild works them out again from the names. A replica that is behind may still hold a name that has since gone to another store, so only each shard's newest counts.
Two cases are left. Prefixes found for two stores can overlap, if one has over 100,000 scattered names around the other's prefix, and the rebuild then fails by name. And if the ledger is lost between committing an emptying and any replica applying it, a name that another store has taken in that moment is in both.

## The index

| Option | |
|---|---|
| Each graph's row numbers | Three to four bytes a row for everyone, or a threshold below which a copy of 24 stores scans them all. |
| **Each graph's blocks of 128 rows** | Chosen, and the only one built. A store's rows lie in runs, so a few large graphs cost about a byte for each block. A small graph costs a read of 128 tags for each row. |

A segment's list of graphs was objects, 40 bytes each, and a load's statistics held every name. They are now two arrays, and a set that is bounded by the catalog's limit.
Segments of the first format have no index until they are next merged.

## Counting a large graph

I had timed only small graphs. At 300 million edges, counting a store's own graph of 13 million took over 10 s from the copy: it examined each row, behind a filter sized for the whole copy.
The store has one graph, and just adds up its index. Now the copy takes each graph's row count, or a predicate's tags in its blocks, less what newer layers hide.
Sending large graphs to the stores again was not built: a copy stands in for a store that is down, and reads such a graph no slower.

| 20 million edges, a graph of 3 million; ms, the median of three on a busy machine | 89dfa10 | `copies=off` | The copy, before | After |
|---|---:|---:|---:|---:|
| Count it, under `GRAPH` and with `FROM` | 47, 49 | 21, 16 | 735, 816 | 11, 7 |
| Its count for each predicate | 3,557 | 17 | 1,081 | 46 |
| Count everything | 15 | 16 | 6 | 9 |
| A count for each predicate | over 20,000 | 18 | 7 | 12 |
| A count for each graph | over 20,000 | over 8,000 | 1,844 | 1,870 |
| Its Graph Store `GET`, the better of two | 4,973 | 2,546 | 2,412 | 2,444 |

A count for each graph still reads every row, and without a copy sends them all to the gateway, because shards group only where one store is asked.

## Ten million graphs

Three triples in each, one shard with one replica, a 3 GB gateway, all on three cores of a machine whose other cores and disk were busy. Single runs from one client, so they are hints.

| | From the store, just after the load | From the serving copy |
|---|---:|---:|
| Read one graph, p50 and p99 | 2.6, 7.3 ms | 0.8, 2.8 ms |
| A look-up under `GRAPH ?g` with `OPTIONAL` | 2.1, 5.8 ms | 0.6, 2.0 ms |
| `SELECT ?g { GRAPH ?g {} } LIMIT 10` | 17, 26 ms | 2.9, 5.3 ms |

Replacing one took 8.5 ms by update and 9.5 to 11 ms by PUT, where a plain insert took 7.1: that is the disk's syncs. A PUT also zeroed a megabyte to read three lines, and no longer does.
The load took 39 s, the backup 71 s while merges and a copy's build ran, `DROP ALL` 0.14 s, and the restore 67 s. The catalog held one prefix and no name.
