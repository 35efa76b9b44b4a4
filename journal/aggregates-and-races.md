# Aggregates in stores, and fewer races

**Decided:** scouts and guesses back off on heavy plans, stores compute aggregates, the gateway intersects fetched lists, and a store reads in batches while it watches for long lists.

[A later entry](waits-and-trials.md) narrows two of the gaps on other data, and lowers the cost of trials.

## The problem

After [rows across stores](rows-across-stores.md), a heavy query cost seven times as much from the stores as on a copy. The aim is three.

Weighted by traffic, a query at 5 million edges makes about 45,000 look-ups, reads 180,000 entries, and gets 100,000 values back in 80 to 110 requests. **The floor** is the copy's 8 ms, with 20 ns a value and 30 µs for each of the 31 requests that are needed: about 11 ms.

Counters around each kind of request showed what a flat profile had hidden. Of about 80 requests, 11 announced lists, 9 belonged to guesses that lost, 15 to 35 to scouts that only agreed, and 21 to scouts that won. Many of those wins were false. Scouts know nothing of filters and merges in stores, and took one shape from 22 ms of counted work to 69.

## What each change gains

All figures are from one process on three cores of a machine that was loaded to twice its cores or more, with seed 1. CPU times moved by half from minute to minute, so counts and shares of a profile are given where possible.

| Change | Measure | Before | After |
|---|---|---|---|
| Scouts wait longer after they agree, a heavy order must promise a third of the cost, and dear guesses that lose back off | Requests a query, in the second pass over 400 queries | 107 | 67, and 45 in the third |
| No races at all, for comparison | The same, in the third | | 31 |
| [A restart heeds the rows that were seen](bugs/restart-trusts-disproved-estimates.md) | The slowest answer's CPU time, s | 5 to 8 | 0.5 |
| Aggregates in stores | Values sent for ages by sex; for measurements | 68,000; 139,000 | 5,000; 15,000 |
| Intersecting two fetched lists | Triangles of interactions, CPU ms | 59 | 25 |
| Putting off a product's first factor, which also gives a filter its chain | Reports by drug class, CPU ms | 30 | 22 |
| Two bits an id for the verdicts of the filter of shared subjects | Share of a profile | 4.1% | 1.7% |
| A store notes the members of a series that it lacks | Share with `planner=baseline` | 29% | Not profiled; that plan's mean fell from 46 or more to 30 ms with all changes |

These were not measured apart: reading in batches while lists are announced, leaving out the column of a single group, moving a key's rows as one run, paths as the chains of filters, and not hashing keys that no filter or shard needs.

The [figures](earlier-figures.md#from-the-stores) have the totals. **The aim of three is missed.**

## Options

- **No races for heavy plans.** That sends the fewest requests, but three shapes took twice the work without them.
- **Sums as group keys,** which needs no new aggregate. It gains nothing where the values are many. So a store sends an exact number, or for floats and doubles the state of its sum.
- **Aggregating for each batch of keys.** A subject that two batches reach would be counted twice. So the keys are gathered first, and a run with too many takes the plain plan.
- **A filter of pairs,** for stars whose two lists are checked against a third store. By the counts it would save a sixth of three shapes, after fetching and hashing the whole predicate. It was not built.
- **Joins of different subjects in a part, and one reading of a star's first pattern,** were not built either. The heavy workload's stores have one shard, which already runs such joins.

## Wrong guesses

- **That the first 64 rows could be read before a list is announced.** The gateway counted them twice, sent scouts for a small query, and a learning test then found either of two equal plans. The first 17 rows are still read one by one.
- **That a product's first factor should always wait.** With one row it repeats nothing, and as a side it read a hub that the planned order only checks.

## Other data

Twenty heavy queries were written for the real drug data, with four sets of constants each. In their third pass they took 37 ms of CPU from the stores and 12 on a copy, with equal answers. Three gaps showed, and are open:

- Counting a drug's neighbours' triples by predicate takes 11 times as long from the stores. Fourteen stores may overlap, so every triple travels.
- The first 50 of 43,000 symbols take 10 times as long, since names travel as text and the cutoff stays at the gateway.
- **On a copy,** distinct interactions by severity took 71 ms, against 22 from the stores. The join changed to an order that read 2.3 million entries.

## What is left

Values are nearly half of the counted cost. Most belong to products inside a star that another store then checks, and to counted edges that two stores may both hold. Trials still add about a seventh.
