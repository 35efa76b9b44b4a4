# Why heavy queries from the stores waited, and cheaper trials

**Decided:** long queries rest only for requests that are light on all nodes, heavy trials get less while they keep losing, and names and overlapping stores cost less at the gateway.

## The problem

After [aggregates and races](aggregates-and-races.md), a heavy query took 40 ms of CPU from the stores and 9 on a copy, where the aim is three times. Six clients kept only three of eight cores busy, and the p99 was 900 ms.

All figures here are from four cores of a machine that was loaded to three to five times its cores. CPU times moved by a third from minute to minute, so changes were switched on and off in one warm cluster where that was possible. That cluster was `--nodes 3 --gateways 1`, with 5 million edges and seed 1.

A profile with writes gave 57% to queries and their trials, 9% to the compiler, 10% to writes and the ledger, and the rest to messages, idle threads and the collector. Most of that does not grow with the queries, so **waiting also raises the CPU time of a query.**

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| No rest at all, as a bound | Queries a second of four clients; their p99 | 36, 43; 970, 837 | 71, 81; 458, 362 |
| [Rest only for light requests](bugs/heavy-queries-rest-for-each-other.md) | Rest that was imposed, ms a query | 24, 26 | 8 |
| Heavy trials back off across shapes | Work of lost trials from the 1,000th to the 4,000th query, ms a query | 5.5 to 12 | 4 to 5 |
| | Share of trials and the guard in all work, with seed 7351 | 20%, 20%, 16% | 10%, 10%, 12% |
| Stores share one limit on the rows that the gateway remembers | Drug data: neighbours' triples by predicate, CPU ms | 180 | 84 |
| A page remembers the cells of recent names | The same | 84 | 75 |
| Names are compared with a top-k threshold, and only the rest are sorted | The first 50 of 43,000 symbols | 73 | 50 |
| An attribute is joined in its star's fragment | Mean affinity by measure | 35 | 7 |

Two small changes were not measured apart. A waiting fragment's timer woke another thread for each page, which was 1.4% of a profile. And a long answer from the gateway's own replica was hedged after 20 ms in a queue. If the other replica won, all rows so far were matched against its rows in a file. That befell under one query in a hundred, and took 1% of a profile.

With no rest, no trials and no writes, a query took 28.5 ms against 11.4 on a copy. [The figures](../docs/figures.md#heavy-queries) have the totals.

## All changes together

These had seed 7351, which was not tuned on, and writes. No answer was wrong.

| `heavy` | CPU ms before | After | p99 before | After |
|---|---|---|---|---|
| From the stores, in new clusters after 65 s | 76 | 53 | 1,311 | 737 |
| Two warm clusters in turn | 42, 71, 72 | 68, 57, 55 | 885, 1,294, 1,425 | 1,311, 889, 782 |
| Both at once | 74, 66 | 59, 62 | 905, 807 | 643, 594 |
| On a copy | 19, 21, 18 | 21, 21, 18 | 233, 193, 212 | 176, 183, 190 |

The stores took 2.5 to 3.7 times a copy's time afterwards, but the busy machine had also doubled the copy's. So **these runs do not show that the aim of three is met.** The stand-in at 500 queries a second, in two clusters at once, took 3.85 ms before and 3.95 after from the stores, and 3.23 and 3.11 on a copy. Virtuoso was not run again.

## Trials

Of 306 heavy trials, 12 won, and together they took 40 s of work. Each shape's share already halved with its own misses, but a hundred shapes with several classes each take long to miss.

| Trials whose challenger was predicted to need | Trials | Won | Work, s |
|---|---|---|---|
| Under 0.8 of the plan in use | 88 | 8 | 12 |
| More | 218 | 4 | 28 |

Trying only the first kind would lose a third of the wins, and those are the ones that correct the model. So all kinds stay, and the share halves after every three losses in a row, in any shape. A win restores it. A class that needs over a second keeps its share, since there one win repays all.

**Learning still gains little here.** It loses less, but no change made its plans better.

## What failed

- **A bound on what a fragment can send.** Distinct keys cannot match more triples than their predicate has, yet the model expected 67,000 rows of a predicate with 22,000. With that bound, the query that showed it kept its plan, and another went from 21 to 47 ms.
- **Joining any pattern with a fan-out near 1 in its star.** A mean hides a hub, and a test's triangle went from under 300,000 steps to 36 million. So the value must be one that no other pattern joins on.
- **I expected hedges to repeat much work.** They were one request in a thousand.

## What is left

Each of these was switched off for a bound, with no trials:

| Without | CPU ms, three turns each | Fragments a query |
|---|---|---|
| Nothing | 40, 39, 40 | 29 |
| The branch of a star for its shared subjects, which gives wrong answers | 37, 33, 30 | 20 |
| Races | 39, 41, 35 | 22 |
| Key filters | 39, 45, 37 | 29 |

So **shared subjects cost about a sixth,** though they are few: a star's first pattern is sent and read twice. One fragment with two kinds of rows would save most of that, and was not built.

A run that asks stores stays on its connection's loop, with the fragments of its own node. So two clients may share a core while another idles, where on a copy the run would move.
