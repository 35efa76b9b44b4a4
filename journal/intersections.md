# Intersections, and the cost of an entry

**Problem.** The heavy workload's cycles cost 101 ms each on 0.5.0, and on counts like LSQB's, triangles and squares were the queries furthest behind DuckDB. [Cycles](cycles.md) had bounded the work, but each entry of the shorter list still became a row and then a probe of about 50 to 120 ns. Half of the other heavy shapes' time went to reading tables.

All figures are from three cores of a virtual machine whose load average was 50 to 130 on 32 cores. Each is the least of several runs. Repeats of one build differed by a fifth, and once by a half, so only figures in one row compare.

## Decision

**A pattern and the one that closes its cycle run as one step** (`Intersection`). For each row, one list is read and its values are tested against the other. The index gives both lengths first, so the choice is made for each row.

- A list goes into a bitmap (`IdBitmap`) if the neighbouring rows that share it will repay that. Otherwise it is probed where it lies.
- A key that recurs anywhere in a run gets a bitmap of its own, once its probes have cost as much as filling one.
- Where rows carry counts and nothing reads the variable, only the size is given.
- A pattern with both ends known uses the same bitmaps if one end is a constant, or the same in many neighbours (`SemiJoin`). That covers `NOT EXISTS` on an edge, and replaces a hash set that held at most 16,000 values for one batch.

Bitmaps need no order, so lists with pending changes, several graphs, limited rights and past versions go through the same code, read by an ordinary cursor. They hold the view's own ids, take at most an eighth of a query's memory limit and 32 MiB, and are booked. No plan, message or file changed.

**Options that were not built.** A merge or a leapfrog join needs sorted lists, which pending changes break, and costs a step for the entries of both lists where a shared bitmap costs only one list's. A cache of decoded lists, or a hash table of a whole predicate, gains only while the predicate is small. Three lists are not intersected at once: history needs the rows between each two steps, and the third pattern is then a cheap `SemiJoin`.

## What each change gains

Milliseconds for a query of the 14 `cycle` shapes, unweighted, with three queries of each and `planner=baseline`:

| Change | Before | After | How they ran |
|---|---|---|---|
| Intersections and `SemiJoin` | 40.7 | 24.3 | Alternating |
| Costing them in the look-ahead, recurring keys, sizes, loops on locals, and counted rows | 15.1 | 12.5 | In turn; not taken apart |
| Charging a search for repeats by its table's size | 11.7 | 9.3 | In turn |
| Neighbours' lists in one go, and no intersection below a fan-out of 1.25 | 12.1 | 11.3 | Alternating |
| No intersection below a fan-out of 4 (not kept) | 14.2 | 14.3 | Alternating |
| All, with what else 0.6.0 does to joins | 30.3 | 12.4 | Alternating |

In the last row, the commonest shape, triangles of interactions, went from 99 to 9 ms, and by the shapes' shares of traffic the mean went from 45 to 14. **Three shapes lost 10 to 30%:** `interacting-pairs-in-reports`, `papers-on-a-drug-and-its-target` and `trials-citing-their-sponsor`. They test two or three values against a list that no neighbour shares, where an intersection saves little. Leaving them to the old way did not win it back, so the cause is not known.

The stand-in's gateway took 0.388 ms a query before, and 0.391 with intersections, `SemiJoin` and the new loops. Both ran at once, at 3 million edges and 700 queries a second. The later changes were not measured there.

Nanoseconds for one look-up with its entries, in batches of 64, with the JVM options of a node:

| List | Before | A word of gaps at a time, and short lists four at a time | Loops on locals | A chunk at a time |
|---|---|---|---|---|
| One value | 15 | 15 | 16 | 16 |
| 2.5 values | 47 | 41 | 31 | 34 |
| 25 values | 137 | 144 | 70 | 71 |
| 290 values | 580 | 640 | 430 | 440 |
| 8.5 values, in a table of three chunks | 92 | not run | 74 | 59 |
| A check in 25 | 53 | 55 | 48 | 49 |
| A check in 290 | 117 | 109 | 110 | 111 |

That is 1.5 ns for an entry of a long list, against a roofline of about 1, and 16 ns for a probe, against 12.

## Wrong guesses

- **That `MemorySegment` was the cost.** `Unsafe` was no faster. The cost was `-XX:LoopUnrollLimit=0`, with which the compiler leaves field reads and tests inside loops: one decoding loop took 4.3 ns an entry with it, and 1.7 without. Written on locals, four values at a time, it takes 1.3 either way. The JVM's usual limits on inlining and unrolling took about a sixth off heavy queries before that rewrite. They were left alone, for the reasons in [process sizing](process-sizing.md#less-inlining).
- **That a search of a long list is slow for the gaps it adds up.** Adding eight with one multiplication gained under a tenth. What helped was not to search: bitmaps for recurring keys.
- **That an intersection always wins.** Its fixed cost is about 150 ns a row. A pattern with one match for each row is quicker read in a batch and its rival looked up, so below a fan-out of 1.25 that is done.
- **That the order could stay as it was.** The look-ahead still charged a probe for each entry, and so preferred a side join that took three times as long.

## Against DuckDB

The data is a generated social graph of 4.3 million edges in 13 predicates, with skewed degrees: 5,000 people, 148,000 `knows` edges, 330,000 posts and 700,000 comments. It is like LSQB's, and is not LSQB. Nine counts follow LSQB's patterns, and three more are a triangle, a square and a chain of four.

DuckDB 1.5.6 had a table of two integer columns for each predicate, in memory and analysed, and `threads=1`. Hindsight answered over HTTP from a serving copy, with `cache=off` and `--max-cores 1`. After five warm-up passes, DuckDB and the gateway's whole process were pinned to the same core. They alternated four times, and each figure is the least wall time. All counts agreed.

| Count | DuckDB, ms | Hindsight, ms | Times faster |
|---|---|---|---|
| q1, a chain of seven | 197 | 93 | 2.1 |
| q2, a cycle of four | 82 | 62 | 1.3 |
| q3, triangles within a country | 26 | 17 | 1.6 |
| q4, a star | 85 | 33 | 2.6 |
| q5, a chain with `!=` | 60 | 46 | 1.3 |
| q6, friends of friends and their interests | 993 | 159 | 6.2 |
| q7, q4 with `OPTIONAL` | 96 | 56 | 1.7 |
| q8, q5 with `NOT EXISTS` | 143 | 65 | 2.2 |
| q9, q6 with `NOT EXISTS` | 1,083 | 273 | 4.0 |
| Triangles | 236 | 62 | 3.8 |
| Squares | 1,816 | 854 | 2.1 |
| A chain of four | 2,366 | 34 | 70 |

**The geometric mean is 3.1,** 2.3 without the last chain, and 2.2 over the first nine. An earlier run gave 3.1 and 2.1 for the first and last of those. 0.5.0 had 0.86 on all twelve, against DuckDB's times from another hour. Much of the gain is from counted rows. The queries under 2 are bound by probes, of which each makes 0.2 to 1.2 million, and no single function has a tenth of their time.

## The short cycles, later

Three heavy shapes whose lists have two or three entries were at first 10 to 30% slower than in 0.5.0. After [cheaper look-aheads and sides](sides.md), both releases ran side by side on two cores, with four queries of each of the 14 cycle shapes. Eleven took from a twentieth to four fifths of 0.5.0's time. The other three are even: 36 against 37 ms, 9.7 against 11.0 and 7.2 against 7.7 in one run, and up to 12% slower in another. An intersection gains nothing on such short lists.

## What is left

- Replicas that must announce long lists to a gateway, patterns under `GRAPH`, and variable predicates still extend and then check.
- Across stores, a cycle is closed as before.
- A query whose answer may be cached uses no `SemiJoin` for its first 8,192 look-ups, since the answer would then depend on a whole list.
