# Sorts, groups and DISTINCT on disk

## The problem

On 20 million triples, `COUNT(DISTINCT ?o)` and a full `ORDER BY` ended in a 413. The rows are small. What fills a gateway is the table of terms, which can be
forgotten only when no operator holds an id. So writing ids to disk would not have helped: operators have to give their ids up.

## The design

An operator that gathers rows is a `Holder`. At the points where a streaming query already forgot its terms, the run asks holders to write what they have as terms, once it holds
an eighth of the heap. Below that nothing changes, so the recurring stream pays for one object and a list entry. All three operators use one stable external sort of bytes:

| Operator | A record's key | On the way back |
|---|---|---|
| `ORDER BY` | Its keys, encoded so that bytes sort as values do | Rows |
| `GROUP BY` | The group, the aggregate, and a DISTINCT aggregate's value | Partial states merge, one group at a time. Exact sums make that independent of where the spills fell. |
| `DISTINCT` | The row, marked if it has left already | The first of each; sorted again by arrival if there was an `ORDER BY` |

Two other ways were weighed and not built. Mapping the hash tables to a file takes page faults on an event loop, at random. Partitioning raw rows by hash writes every row
even when there are ten groups, and cannot split the one group of `COUNT(DISTINCT ?o)`.

## Sorting a chunk

`SELECT * { ?s ?p ?o } ORDER BY ?o` on 20 million triples, a 3 GB gateway with ZGC, one run each. The machine was busy, so the times are hints.

| A chunk is | Gateway's CPU | Elapsed |
|---|---:|---:|
| A list of arrays of arrays, under a comparator (fdf7924) | 155 s | 75 s |
| One array, sorted as numbers five key bytes at a time | 84 s | 51 s |

What is left is mostly cache misses: interning each term on its way in and out, and fetching records in sorted order.

## At scale

| Input and heaps | Query | Elapsed |
|---|---|---:|
| 20 million triples, 600 MB for the gateway and the replica | `COUNT(DISTINCT ?o)`, 17.8 million values | 46 s |
| | `GROUP BY ?o`, top three | 46 s |
| | `SELECT DISTINCT ?o` | 38 s |
| | `SELECT ?o ... ORDER BY DESC(?o)` | 36 s |

The largest file was 480 MB.

## 100 million triples

One shard with one replica, 3 GB heaps, no serving copy, and three cores of a shared machine whose other cores were busy. One run each, so the times are hints. The load took 157 s.
The count was right, and the sort's rows were counted and their order checked. A client looked up one triple about 17 times a second beside two of the runs, and every answer was right. Alone, its p99 was 9 ms.

| Query | Elapsed | Gateway's CPU | Gateway's peak resident memory | On disk | Look-ups' p99, slowest |
|---|---:|---:|---:|---:|---:|
| `COUNT(DISTINCT ?o)`, 80 million values, while the load's 48 segments merged | 317 s | 312 s | 3,007 MiB | 2.0 GB | |
| The same after the merge | 257 s | 289 s | 3,040 MiB | | 33 ms, 1,030 ms |
| `ORDER BY ?o`, 4.7 GB of CSV, whose first byte came after 160 s | 277 s | 352 s | 2,840 MiB | 3.7 GB | 12 ms, 108 ms |

Both are near the default `timeout` of 300 s, and these runs set a longer one. The gateway's loop is the limit. In the first run it was twice held for a second while it interned terms, once as their table grew.

## Small tables

The count's look-ups suffered and the sort's did not. The difference was that a sort, once on disk, passes each batch on, while a grouping filled an eighth of the heap again and again.

| Change | Why |
|---|---|
| A grouping whose spill did not halve its rows passes each batch on too | Its tables stay small, and nothing old is left for the collector |
| The table of terms grows on another thread, between pages | It held the loop for a second |
| Terms are forgotten at 512 KiB while no operator remembers anything, and sorted records are fetched 64 at a time | The two were 22% and 18% of the gateway's samples. They were not timed by themselves. |
| A DISTINCT aggregate keeps a bit for each of 32 neighbouring ids | In one shard or a serving copy ids are dense, so 1.1 million values take under 2 bytes each in place of 16 or more, and nothing spills |
| A lone scan whose objects alone are read goes in their order | Equal ones come together, and the dictionary is read from front to back |
| A large update passes its changes on in pieces of 512 KiB, while it finds the next | Pieces of 16 MiB survived a collection, and the loop waited for each |

The data is now in two shards, so that the gateway does the work, and has 82 million distinct objects. There were 20 look-ups a second, with a p99 of 7.5 ms alone. A long query gets a tenth of its loop for 20 ms after each, so it takes longer than by itself.
The machine was busier than before, with a load of 40 on 32 cores, so the times do not compare with those above.

| Beside look-ups | Elapsed | Look-ups' p99, slowest |
|---|---:|---:|
| `COUNT(DISTINCT ?o)`, before the scan by objects | 212 s | 9.9 ms, 65 ms |
| `ORDER BY ?o`, whose rows were counted | 373 s | 8.2 ms, 151 ms |
| `COPY`, with 2.7 GiB resident; its segment builders fill all three cores | 314 s | 16.8 ms, 137 ms |

## A grouping that a replica cannot hold

A store of one shard runs a whole grouping, and replicas do not spill. The count above used to be tried there first. I expected that to waste some seconds. In the one run of the old code it held the replica's loop after about half a minute,
and the replica then **died** with `OutOfMemoryError`. The likely cause is that the set of a DISTINCT aggregate doubles first, and is charged to the query's limit afterwards.

| Option | |
|---|---|
| The planner keeps groupings above a fixed size at the gateway | Not built. A gateway does not know a replica's heap, and in a replica a grouping works on ids and sends no terms. Any one bound is wrong for small or for large machines. |
| **The fragment says what it needs, and the replica decides** | Chosen. A refusal costs one round trip, and leads to the restart at the gateway that was already there. The gateway's first spill came after 2 s. |

The need is worked out from the catalog's counts, and only for a scan of whole predicates in one store with no `FROM`. Behind a join or a filter the counts are guesses, so those are still tried first.
In two tries with a `FILTER` the attempt took about a minute, and once held the replica's loop for a second. A large set is charged before it doubles.
The catalog adds up the distinct objects of a load's parts and of predicates, so it can overstate them. A wrong refusal is slower, and gives the same answer.

## A test that failed once

`SpillTest.aSortSpillsEarlyWhileOthersHoldTheMemory` once ended with "other requests hold this node's memory". Its bookings show why that can happen. The test's replicas shared the gateway's account. Two fragments computed long keys until they had taken all the room, one gave up, and the gateway began again by itself. The other was cancelled, but still held up to 74 MB while the gateway booked its first. A real gateway starts such a request again when there is room, but the test calls the engine directly. Its replicas now have an account of their own, with as little room. The failure itself did not recur in 33 runs with 35 to 120 MB of room, so this cause is inferred.

## What failed

- Writing a spilled row's computed key gave it an id, so the spill itself passed the limit. Keys are now evaluated without one.
- The first full-size sort killed a replica. A store of one shard ran the whole query, and ranking made about 200 bytes for each distinct term that nothing counted. The gateway had
  the same hole. Ranking is now counted, and a sort or DISTINCT with no small `LIMIT` stays at the gateway.
- Doubling the set of a DISTINCT aggregate held an event loop for a second at that size. It now gives way.
- Replicas do not spill. A grouping over a join or a filter that overflows one starts again at the gateway, which wastes the first attempt.
- Terms are forgotten only between the pages of a plan's first step. One batch whose join leads to more distinct terms than fit still gets a 413.
