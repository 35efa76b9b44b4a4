# Reading a serving copy

*Superseded for serving copies by [compact tables](compact-tables.md), and followed by [a lean engine](lean-engine.md). Its index remains in shards.*

## The problem

A gateway spent 0.44 to 0.50 ms on a query from its copy, 42% of it in storage. The target was 0.2. It was not reached: the engine's part fell by 44%, and HTTP,
the kernel and the collector are now about as much as it is.

## How it was measured

Two builds in two processes could not be compared on a shared machine: the first gain below was lost in the noise. So several builds were loaded into one JVM, each with its own copy,
and one thread gave them the same 500 queries in turn. That ran parsing, the baseline plan and JSON, but no HTTP, and could compare every answer with the oldest build's.

The copy was the stand-in's (64 million triples, seed 5, 795 MB), under 310,000 writes in two segments, and a further write for every 20 queries. The machine had a load of 20 to 30,
so only ratios count, and two builds that should tie differed by up to 5%. It had no hardware counters.

There a cache miss that waits for the one before takes 230 ns, and independent ones 20 to 35 ns each. A query makes about 240 look-ups and reads 280 entries and 165 terms of its answer.

## What each step gained

Each row is against the one before it, in one run of 30,000 queries. A step is a commit; its parts were not timed apart.

| Step | Stand-in | Drug data |
|---|---|---|
| Batches of 64 keys; a filter for each layer; changed lists corrected whole; all of an answer's terms warmed (44192b1) | 0.73, and 0.67 in another run | |
| Sorting by ids and short keys, and only what a `LIMIT` needs; constants' ids kept (47cbd50) | 0.90, and 0.99 | |
| Stretches of rows; a constant's list unpacked; a walk not repeated; scouts batched (most of 1b9bf23) | 0.95 | 0.66 |
| JSON scanned as it is copied, and smaller things (the rest of it) | 0.98 | |
| Stretches for a token that hides a store (ea997d1), with such a token | 0.98 | |
| One filter for all layers, in front of their own | 0.95; the filters' share fell from 6 or 7% to 4.3 | |

| In one run, in µs | Mean | Median | p99 | p99.9 | A one-off shape | Garbage of a recurring query |
|---|---|---|---|---|---|---|
| 3cd6e8a | 417 | 142 | 3,933 | 21,382 | 1,820 | 130 KB |
| 1b9bf23 | 233 | 85 | 2,164 | 8,442 | 1,216 | 41 KB |

The one-offs' gain includes quicker planning, which was other work. A whole gateway on that machine, with writes, took 0.554 ms at first, 0.406 after two steps and 0.306 at the end (78869c8).
Those are single runs, the first less warm than the others, and they include other changes of the same day. At the end storage was 31% of it, HTTP with the kernel's sending 20%, and the operators 10%.

**Batches.** A look-up is a chain: the directory, the table of the starts, the start, the table of the values, the values. The old code walked it once for a batch to warm the cache, and then again for
each key. Now each link is one short loop over all keys, and what it finds is kept. A look-up takes 1,050 ns alone, 240 among eight and 165 among 64.

**Layers.** Each newer layer translated every key into its own ordinals to find that it had nothing, which was a tenth of the time. A filter by predicate and key answers that with one read. One list in fifty
does have newer rows. It used to be read row by row, with a look-up in each layer for each row; now the few newer rows are sorted, and the rest is copied.
At 300 million edges the layers' filters were themselves 7% of a gateway, hence the shared one. It takes a byte for every 16 rows, never forgets, and when it is full costs one read for nothing.

**Half of the garbage was one line.** A scratch array grew by exactly what each key needed, so a batch of existence checks allocated the square of its size.

**Order.** The bottom segment's ids are in the order of the bytes, which for IRIs, and for strings of one language, is that of `ORDER BY`. Two reads show that a column is all of one kind.
A few newer terms are placed among them by binary search. The differential test's judge still uses the general order.

**The drug data** fits the caches better and makes thousands of look-ups a query, so there the calls made for each row were the cost, about 60 ns. Its worst shape checked 30,000 subjects against
one object, each in the subject's own list; the object's list is now unpacked once (6.8 ms to 2.5). A path whose other end was bound walked from the same start for each row (1.8 ms to 0.44).

## Not built

| Idea | Why not |
|---|---|
| A directory that holds the starts and the values' places, for two misses in place of five | I expected the most of it. Once batched, the reads of the columns' tables are 4.3% of the engine's time, and it would add 8 to 13% to the copy. |
| Terms stored whole, or as JSON | Reading and writing an answer's terms is 13% of the engine, and the dictionary is already half of the copy. |
| A cache of popular lists | It would gain from the driver's sample repeating itself, and nothing with uniform constants. |
| Pooled batches | The 41 KB that are left have no source over a tenth, and a query's scattered reads push more than that through the cache. |
| A parser of our own for one-off shapes | Jena is a sixth of a one-off's time, and 2% of a gateway. |
| The JVM's usual inlining and unrolling | The batched loops were no faster with them. |

## Beside Virtuoso

The 30 drug shapes, `cache=off`, no writes, commit ea997d1, Virtuoso 7.2 from conda-forge. CPU time of all server processes for a query, in ms, three alternating runs of 6 to 8 s.

| | Virtuoso | Hindsight | `planner=baseline` | `copies=off` |
|---|---|---|---|---|
| Four shared cores; two nodes, one replica; 8 clients for Virtuoso and 16 for us | 12.0, 12.5, 11.5 | 0.83, 0.63, 0.68 | 0.72, 0.75, 0.75 | 2.66, 2.51, 2.89 |
| 32 quiet cores; a default cluster, started anew for each run; 64 clients | 32.3, 30.2, 35.4 | 0.63, 0.62, 0.65 | 0.62, 0.62, 0.65 | 2.75, 2.76, 2.89 |
| There, queries a second | 746, 770, 650 | 29,682, 30,213, 29,155 | 30,267, 30,340, 29,025 | 7,461, 7,635, 7,248 |

The fair ratio is the first row's, **14 to 20 times**. Virtuoso's cost grows with its clients, so the second row's 50 says little; its best was 9.2 ms, with four clients in a run of its own, which is 11 times our worst.
It gave up to 8 wrong answers in a run, and we none. The placement gain is 4.0 and the learning gain 1.0 (0.98 to 1.00): on a copy a join finds its own order.
The replicas had only 18 s to warm, which favours the copies.

Our slowest shape is the search in names, at 4 to 5 ms. It reads 8,500 labels, and would need an index of words.
