# The layout of a shard

The targets were 20 bytes an edge, 100 ns between a term and its id, 300 ns a probe, 1.5 million edges a second
built per thread, and no decay under a steady stream of small writes.

All figures come from `StorageMeasurement`, on a virtual machine whose other cores were busy. Repeats varied by
up to 2×, so only large differences count. `a / b` is nanoseconds with 512 random keys, which stay in the
processor's cache, and with 262,144. "Biomedical" is 14 public sources, 2.86 million edges, as one shard.

## Who decides whether a quad is there

Sets need idempotent inserts, also between bulk segments. One way is to check every write against the shard and
store only what changes. That makes reads simple, but a bulk load then probes once for each edge before anyone can
see it. We chose the other way, without building the first: the newest layer that mentions a quad decides. Adding
or subtracting a segment and clearing a graph are then all just a new layer.

Readers pay instead. A cursor first seeks every layer, and usually only one has rows, which it copies unexamined.
Counting takes the big layer's total and corrects it for the few newer rows. Deletions that hide nothing are dropped
at every flush and merge, which is why files stayed at 26.1 to 26.4 MB through a million insert-and-delete changes.

Scans under many recent writes were slow at first, 173 ns an edge (biomedical) and 88 (generated), because each row
made several hash lookups in each newer layer. A one-bit filter on the row's two ends brought that to 84 and 40.

## Dictionary: hash table or binary search

The terms are sorted anyway, for prefix coding and streaming merges, so the hash table is optional. Both are in
commit fbfc33d.

| Biomedical | Bytes per edge | Term to id | Id to term |
|---|---|---|---|
| Binary search | 7.76 | 671 / 1,015 | 44 / 100 |
| Hash table with fingerprints | 8.89 | 75 / 251 | 37 / 88 |

Every binding that arrives from another store is looked up, so 1.1 bytes an edge is well spent. Terms share a prefix
with their block's first term, not with their neighbour, so reading one is two copies. Classic front coding was not built.

## Finding a key: buckets or a bitmap with ranks

The first directory (last in fbfc33d) cut a predicate's keys into buckets of about four, then searched the bucket.
The profile showed time only on the first touch of each packed column: four cache misses before the key's rows were
even located. The bitmap (b718f86) takes one where keys are dense, and predicates with one row a key also skip the
column of starts.

| | Bytes per edge | `s p ?` | `? p o` | `s p o` |
|---|---|---|---|---|
| Biomedical, buckets | 8.89 | 86 / 531 | 106 / 325 | 113 / 738 |
| Biomedical, bitmap | 9.13 | 108 / 487 | 95 / 311 | 114 / 678 |
| 12 million generated, buckets | 11.34 | 139 / 1,169 | 91 / 975 | 108 / 1,100 |
| 12 million generated, bitmap | 12.10 | 66 / 893 | 64 / 930 | 83 / 1,038 |

The bitmap won all six uncached cases, but by 4 to 24%, which is within the noise of any one of them. We had expected
half. The misses that remain are in the row starts and the values. The targets hold only in the cache. What is left to
try is probing a batch of keys at once, so that misses overlap.

## Linking a load's segments

A view gives each term one id across layers, so a new layer's terms are looked up in the layers below. We assumed a
load would be a few segments. With a 32 MiB builder, 12 million edges were 53, and linking them one after another took
45.6 s, during which the shard cannot serve the new version. Merging their sorted dictionaries in one pass (4396b58)
takes 4.4 s. Merging at the gateway would spare each replica both the linking and the merge (14 s), but would put that
merge before the load's acknowledgement. It was not built.

## Building

0.8 to 1.1 million edges per CPU second, short of the target. We expected sorting to dominate and planned radix sorts.
Rows are packed into longs and sorted by `Arrays.sort`, and that hardly shows in the profile. A third of the time is
cache misses while interning terms. A smaller buffer did not cure it (biomedical: 1.08 at 32 MiB, 0.9 to 1.06 at 256 MiB).

## What the tests caught

The randomized comparison with a plain set failed at once, losing a few rows in thousands. "No such term in this layer"
and "any term" are both 0, so asking the delta about a predicate that it lacked matched any predicate on the same hash chain.

## The layout as measured

One thread on a 32-core AMD EPYC virtual machine that was busy with other work; repeats varied by up to 2×.
Times are for 512 random keys (in the processor's cache) and for 262,144.

| | 14 biomedical sources, 2.9 million edges | Generated, 12 million | Generated, 100 million |
|---|---|---|---|
| Bytes per edge, with the dictionary | 9.1 | 12.1 | 12.9 |
| Build, million edges per CPU second | 1.0 | 0.8 | 0.8 |
| Link, then merge, the load's segments | one segment | 3.6 s, 14 s | 36 s, 153 s |
| Open and close a view | 20 ns | 15 ns | |
| Term to id | 84 / 250 ns | 77 / 750 ns | |
| Id to term | 38 / 110 ns | 48 / 250 ns | |
| Probe `s p ?` | 90 / 600 ns | 66 / 890 ns | |
| Probe `? p o` | 110 / 390 ns | 64 / 930 ns | |
| Scan, per edge | 16 ns | 18 ns | |

Through the page cache, uncached probes of the 12 million took up to 1.6 times as long as from a copy when all pages fitted,
and up to 2.5 times when a quarter did.

On the biomedical shard, a million changes of one insert and one delete each ran at 29,000 to 39,000 a second.
Heap stayed 35 to 50 MB above its start, and the files within 4% of theirs. Cached probes then took 110 to 300 ns
and scans 60 to 120 ns an edge.

```sh
mvn -q -pl store/storage -am test-compile
java -Xmx3g -XX:+UseSerialGC -cp store/storage/target/classes:store/storage/target/test-classes:base/core/target/classes:HASH4J_JAR \
  dev.hindsight.storage.StorageMeasurement EMPTY_FOLDER 12000000    # or FILE.nt.gz...
```
