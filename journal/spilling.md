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

The largest file was 480 MB. That is the ratio of 100 million triples to 3 GB, but the full size is not shown. One try at it, with one shard, three busy cores and the load's
merges still running, was stopped after 400 s: `COUNT(DISTINCT ?o)` had overflowed the replica, started again at the gateway, and spilled 360 MB, waiting on the replica's reads.
The next step is to choose the gateway from the start when the catalog's counts say that a grouping will not fit.

## What failed

- Writing a spilled row's computed key gave it an id, so the spill itself passed the limit. Keys are now evaluated without one.
- The first full-size sort killed a replica. A store of one shard ran the whole query, and ranking made about 200 bytes for each distinct term that nothing counted. The gateway had
  the same hole. Ranking is now counted, and a sort or DISTINCT with no small `LIMIT` stays at the gateway.
- Doubling the set of a DISTINCT aggregate held an event loop for a second at that size. It now gives way.
- Replicas do not spill. A grouping that overflows one starts again at the gateway, which wastes the first attempt.
- Terms are forgotten only between the pages of a plan's first step. One batch whose join leads to more distinct terms than fit still gets a 413.
