# The heavy workload

## The problem

Hindsight is meant for queries whose good plan takes 40 ms and whose bad plan takes 30 s. A stand-in query reads about 500 index entries, so its figures say nothing about those. `--workload heavy` has 100 shapes that read from 10,000 to 4 million entries. It was fixed before the engine was tuned to it, and `FrozenWorkloadsTest` keeps it so.

## Decisions

**Shapes are SPARQL text, and the model parses it.** The stand-in's shapes are built in Java, and its evaluator lists every row. That allows one wording for each feature, and cannot answer a chain with a billion rows. The heavy shapes are written by hand in `shapes.rq`, with subqueries, paths, `VALUES`, `IN`, `MINUS` and the like. The model joins the patterns in the written order, merges equal rows after each step, and only counts a branch whose variables nobody needs. The server gets the patterns shuffled. The model answers 10,000 draws, rejected ones included, in four minutes of CPU time. A test compares it with RDF4J on every shape, at 30,000 edges. At 100,000 that test took 47 s, because RDF4J lists the rows of chains.

**The entries that the model reads stand for the best plan's.** They are an upper bound. The model knows no early stop for top-k, and no intersection of sorted lists for cycles.

**The graph grows by units of 5 million edges, and about 1% of the edges cross between units.** The stand-in lets 25% cross, so a long chain would read every unit. Citations never cross, since shapes ask for their closure. The price is that a large graph is a set of loosely joined communities.

**Constants are drawn until a query has the weight and a row in its answer.** The sample is sent in turn, and the golden ratio spreads the shapes over it. With random picks, one slow chain more or less would decide a short run.

## What it took to reach the weight

| Version, at 5 million edges | Mean entries | Different among 3,000 draws | Shapes with a plausible order 20 times worse |
|---|---|---|---|
| Each query starts at one drug, reaction or centre | 54,000 | 2,202 | not measured |
| Many start at a list, such as a formulary | 138,000 | 2,514 | not measured |
| Lists twice as long | 195,000 | 2,524 | 16 |
| About 40 shapes get a second constant, two steps away | 220,000 | 2,726 | 52 |
| The final shapes, at 100 million edges and another seed | 246,000 | 2,967 | 55 |

I expected hubs to give the weight. They did not: for two shapes a single constant in the whole graph was heavy enough, so all their queries were alike. I also expected correlated filters to make bad orders costly. But a small graph has too few records for that, and an order costs 20 times more only if it takes a many-to-many step in the wrong direction.

A plausible order starts at a constant, makes no product, and applies each check at once. A shape counts if, for most constants, the worst of eight such orders lists 20 times as many rows as the model reads entries.

At 100 million edges, four chains at first had over 1,000 rows for every constant, so none could be drawn. They now end in `ORDER BY` and `LIMIT 1000`. That raised the mean CPU time of 0.5.0 from 92 ms to the figure below, presumably because it sorts rows before it drops repeats.

## Release 0.5.0

These are single runs of 55 s on a warm cluster, at 5 million edges and seed 1. Three processes and the driver had four cores of a machine that was busy with other work, so trust CPU times over latencies. Three clients ran beside writes, with a timeout of 30 s. No answer was wrong, and none was refused.

| | CPU ms a query | Queries/s | p50 ms | p99 ms | Slowest answer, ms | Timeouts |
|---|---|---|---|---|---|---|
| On a copy | 145 | 18.9 | 13 | 2,359 | 6,324 | 2 of 1,042 |
| On a copy, `planner=baseline` | 150 | 17.1 | 13 | 2,327 | 8,782 | 2 of 945 |
| `copies=off` | 968 | 2.0 | 253 | timed out | 21,234 | 2 of 110 |

No query ran on a learned plan. With `copies=off`, the process with the gateway used 86% of the CPU time. That run is too short to hold every shape. On a cold cluster, a lone client got 429 for 5 of 200 queries.

## Where the time goes

A cache miss in a batch costs 10 to 12 ns. The limit below charges 12 ns for every entry, which is generous, since most entries lie next to the one before. The table comes from `bench time` on a copy, with four queries of each shape and a profiler running.

| Kind | Traffic | Entries | Limit, ms | CPU ms | Times the limit | Share of CPU |
|---|---|---|---|---|---|---|
| `chain` | 12% | 263,000 | 3.2 | 745 | 236 | 67% |
| `path` | 6% | 274,000 | 3.3 | 267 | 81 | 12% |
| `cycle` | 13% | 780,000 | 9.4 | 101 | 11 | 10% |
| `split` | 17% | 99,000 | 1.2 | 32 | 27 | 4% |
| `topk` | 17% | 90,000 | 1.1 | 21 | 19 | 3% |
| `rollup` | 14% | 144,000 | 1.7 | 21 | 12 | 2% |
| `correlated` | 14% | 75,000 | 0.9 | 14 | 15 | 1% |
| `optional` | 7% | 107,000 | 1.3 | 13 | 10 | 1% |
| All | | 220,000 | 2.6 | 133 | 50 | |

In chains, the gateway's samples were 37% in reading tables, 20% in sorting, 18% in hashing and aggregating, and 14% in moving batches. All of that is work on rows that merging would remove. The other kinds spent 47% in tables, 18% on batches, 12% on paths, and 8% in hashing and aggregating. One shape, `path-reports-under-a-reaction-group`, has nine tenths of the paths' time.

The slow queries are slow because they have more work. If chains and paths cost what the other kinds do, about 15 times the limit, the mean would still be 36 ms. Going below that needs cheaper entries too.

## After counted rows, intersections, paths and cutoffs

[The figures](earlier-figures.md#heavy-queries-against-050) have three alternating runs on a new seed, on a machine that ran nothing else.

| | Limit, ms | 0.5.0 | Now | Times the limit | What stands in the way |
|---|---|---|---|---|---|
| On a copy | 2.6 | 212 | 15.4 | 6 | A probe takes 16 ns, but rows still pass through batches and hash tables between probes. Paths take 94 ns an entry, and other kinds were measured at 65 to 177. |
| From the stores | 2.6, and the packets | 1,053 | 149 | 57 | Text travels once for each subject that is only counted, and edges that are split by triple all reach the gateway. Cycles are not intersected there. |

The slowest answers then took 2.5 to 5 s, and six clients kept only three of their eight cores busy. Both were [mostly waiting](heavy-queries-wait.md), and the rest was [two path shapes](sides.md). With those fixed, the slowest take 0.3 to 0.4 s. The mean is still five times the limit, and the profile is flat: reading the index has a third of it, look-aheads a tenth, and hashing for merges, sides and groups a fifth.
