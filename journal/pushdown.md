# What runs in the shards

## The problem

Only recurring queries had been tuned. On the 30 real drug shapes a name search was slower than in Virtuoso, and nothing
else had been timed at size. `bench survey` was written to find the gaps.

All figures are single runs on five cores of a busy 32-core machine, where one task moved by up to a factor of two, so
only large changes mean anything. "Before" is the engine of commit a2a2a07, and "after" that of 9a6f860.

## The survey, at a million items in two stores

| Task | Before, ms | After, ms | Cause |
|---|---|---|---|
| `IN` with 100,000 IRIs | 26,113 | 366 | The list was looked up, and then each row was compared with all of it. Long lists are now hashed, and one that was looked up is not tested again. |
| `CONTAINS` | 1,935 | 106 | A string for each row, and shards that scanned in turn: a page ends after 5 ms, and the gateway read one shard to its end before it asked the next. |
| `REGEX` with a pattern | 2,303 | 309 | The same, and dictionary reads that missed the cache one at a time |
| `ORDER BY` with `LIMIT 10` | 2,380 | 345 | All rows went to the gateway. Each shard now sends ten, and drops rows that are worse than its last cut. |
| A path of 10,000 steps | 2,613 | 787 | Each step indexed all earlier rows again. What remains is a round for each step. |

Tasks that we did not touch, such as exports, took about half as long in the second run, so the host explains up to a
factor of two of each gain.

Grouping in the shards of one store takes 31 ms for a million rows. Across two stores with the same namespaces it takes
909 ms, because only a look-up can show that a triple is not in both. `SUM` is not split: doubles are added exactly and
rounded once, and a partial sum is a rounded term. It takes 276 ms.

## The name search

92,585 labels in twelve stores, 50,725 of them in one. Medians of 200 queries from one client.

| Step | Layout | ms | CPU, ms |
|---|---|---|---|
| Before: a scan, with a string for each label | 4 processes | 29.5 | 46 |
| Filters count as work, so history picks "drugs first, then their labels" | 4 processes | 10.6 | 14 |
| A scan that searches the bytes, eight places at a time | 4 processes | 10.9 | 19 |
| The same | A process for each store | 13.3, 10.7, 9.9 | 20 to 24 |
| And the scan goes in the order of objects (kept) | A process for each store | 8.2, 7.7, 8.8 | 13 to 17 |
| Virtuoso, alternating with the last row | | 9.6, 9.2, 10.1 | |

I expected the search itself to be the cost. Once it made no strings, a third of the time was the dictionary: labels in
the order of their subjects are random reads. The index by object gives the same rows in the dictionary's order. A
signature of letter pairs for each term would skip most reads, at eight bytes a term; it was not built.

The learner had preferred the first scan because a filter cost nothing in its accounts.

## The other heavy shapes

Mean CPU over the 30 shapes fell from 3.5 to 1.6 ms in four processes, before the last step above; two fifths of that
was the name search. With that step and a process for each store, every shape's median is below Virtuoso's, by a factor of 1.4 to 17.

| Shape | CPU before and after, ms | Where its rows go |
|---|---|---|
| Similar by side effects | 8.0, 1.4 | Filter, grouping and top 10 already ran in one store. `?other != $drug` read 89,620 terms, of which 1,217 differ; a filter on one variable now remembers its outcomes. |
| Additive side effect | 6.5, 3.6 | 132 rows meet 816 interactions at the gateway, and 133 of the 107,712 pairs survive. |
| Comorbidity conflicts | 5.0, 2.5 | Both filters run in the store, but 3,881 rows come back to meet a short list from another. |
| ATC class severity | 3.8, 2.7 | 14,343 rows come back for `COUNT(DISTINCT)`, after a join across stores. |
| Repurpose by neighbour | 3.2, 1.2 | 22,552 rows from three overlapping stores are grouped at the gateway. |

Only the first of these was worked on. The rest may have moved as much with the host as with the code.

A `LIMIT` with no order is pushed down as the size of the first page, and the cursor is then closed.

**Cycles use no multiway intersection.** The closing pattern is a check of pairs in the store, or a fetch and a hash
join. The triangle shape peaks at 1,632 rows for 360 answers and takes 1.1 ms; the shared-enzyme cycle has 863 for 532.
There is little to save there. The second shape above would gain more from a simpler thing, which is not built: letting
a fragment go on with a pattern whose far end the gateway holds, so that it returns about 1,600 rows.

## Beside Virtuoso

`bench survey --stores a,b --items 1000,100000 --each 1s --peer URL`, with Virtuoso from conda-forge on loopback and `ThreadsPerQuery=1`. Both took turns on three cores of a busy machine, in one run, so these are hints.
Hindsight had one replica and a serving copy. A ratio is its median over Virtuoso's.

| Tasks | 1,000 items | 100,000 |
|---|---:|---:|
| Joins of five patterns: recurring, one-off. They run first, on a cold process. | 1.09, 2.18 | 1.04, 1.58 |
| Exports | 0.03 to 0.16 | 0.02 to 0.10 |
| Aggregates, sorts and lists | 0.02 to 1.45 | 0.02 to 0.86 |
| Reading a graph, and look-ups under `GRAPH ?g` | 0.35 to 0.55 | 0.20 to 0.49 |
| Paths and text filters | 0.07 to 0.36 | 0.02 to 0.19 |
| Updates of one item or graph | 3.2, 4.7 | 2.9, 4.2 |
| Other updates | 2.6 to 4.2 | 0.14 to 1.33 |
| Loads; JSON-LD | 0.72 to 1.19; 2.9 | 0.23 to 0.36; Virtuoso fails |

Small updates took 10 to 20 ms, on a shared disk where a plain insert took 7 ms or more. I did not find out whether Virtuoso syncs a commit. It fails or answers wrongly in seven tasks, and did not finish parsing a `VALUES` of 300,000 items, so that task was left out.

The first run had three gaps among queries, at 300,000 items. The runs differ in size and in the machine's load.

| Ratio | `SUM` | `MAX` | `GROUP BY` with `COUNT` |
|---|---:|---:|---:|
| A row at a time, each value parsed | 2.5 | 3.3 | 2.3 |
| A batch at a time, and a repeated value parsed once | not warm | 1.2 | 2.0 |
| And the scan in the order of objects, at 100,000 | 0.37 | 0.50 | 0.82 |

From 100,000 items to a million, no task's time grew by more than 12.8 times, once the cluster had settled. In a first run the lists and exports, timed in the seconds after the load, grew by up to 39 times; timed later and for longer, by 7.5 to 11.7.
