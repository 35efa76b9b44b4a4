# Choice during the run

**Decided:** a join keeps to its planned order until the index shows that a list is long. On local data, sample rows then weigh the
other orders. Across stores, the replica announces the list, the gateway races a guessed detour, and before the query reads much, [sample rows go to the stores](#scouts-across-stores). None of it needs history.

## The problem, and the measure that hid it

A plan was chosen for a class of constants, and a class cannot see one hop ahead. The regret search reported 1.04 to 1.28, because it too
looked for one plan a class. `bench regret` now compares each query with the best order for *its own* constants: a shortest path through the
sets of its patterns, on the model's real rows. `--workload hubs` was written, and frozen, before any of the designs below.

All figures are counts from `explain --analyze` on one process with 4 million edges, so other load on the machine moves them only by slowing the trials.
*Regret* is index entries read over the best order's. *Astray* is over 20 times the best, plus 2,000. Seed 1 was for tuning; one sweep of four
settings also looked at seed 7.

| `bench regret`, seed 7, 200 queries/s: regret (astray of 2,000) | At first | 30 s | 2 minutes | After the bulk load |
|---|---|---|---|---|
| `hubs`, 89dfa10* | 4.66 (228) | 4.86 (214) | 3.96 (177) | |
| `hubs`, 89dfa10*, all in one store | 7.66 (135) | 5.58 (116) | 6.05 (137) | |
| `hubs`, e4589e4, with a copy** | 1.21 (2) | 1.07 (0) | 1.12 (0) | |
| `hubs`, with the later re-plan (below), `copies=off` | 1.39 (20) | 1.50 (8) | 1.34 (10) | |
| `hubs`, e4589e4, `copies=off` | 1.56 (13) | 1.67 (5) | 1.57 (11) | |
| `hubs`, 6215335, `copies=off` | 1.76 (31) | 1.47 (6) | 1.31 (16) | |
| `hostile`, 89dfa10* | 8.43 (91) | 1.72 (1) | 1.44 (0) | 1.82 (1) |
| `hostile`, 89dfa10*, all in one store | 2.76 (57) | 1.32 (12) | 1.22 (10) | 1.16 (9) |
| `hostile`, 8815b34, with a copy** | 3.43 (46) | 1.02 (0) | 1.01 (0) | 1.03 (0) |
| `hostile`, with the later re-plan, `copies=off` | 4.20 (12) | 1.94 (2) | 1.56 (1) | 1.88 (1) |
| `hostile`, e4589e4, `copies=off` | 4.35 (10) | 2.16 (2) | 1.60 (1) | 1.89 (1) |
| `hostile`, 6215335, `copies=off` | 8.24 (99) | 1.72 (4) | 1.52 (1) | 2.04 (4) |

\* Flattered: its `explain` left out the attempts that a re-plan threw away. \*\* The first few hundred queries ran on the stores, before the copy was built.
Each row is one run. Between 6215335 and e4589e4 came hope (below): first queries gained, and later ones lost, by about as much as learning may vary between runs. Which it was is not known.

On a copy, a `hubs` query took 1.19 times the CPU of a stand-in query and a `hostile` one 1.00 times (0.86, 0.72 and 0.72 ms). The three ran at once on the same four cores of a busy machine, so only the ratios
mean anything. Goodput was not measured.

## On local data

`hubs`, seed 1, 4,000 queries on a copy, `planner=baseline`, 8815b34. Each row changes one thing. The losers were one-line switches in `Lookahead`
and `ConjunctionOperator`, and were not committed.

| Design | Regret | With look-ups | Astray | Work, µs |
|---|---|---|---|---|
| The planned order | 12.51 | 12.86 | 421 | 2,337 |
| Grow from every constant, and always take the cheapest next step | 2.35 | 3.00 | 4 | 638 |
| Cheapest whole order on samples, for the rows in hand only | 1.43 | 1.67 | 1 | 336 |
| **The same, and new starts** | **1.14** | **1.28** | **0** | **248** |
| The same, looking ahead at every step | 1.12 | 1.28 | 0 | 250 |

- **The cheapest next step is not enough.** It does well on chains and badly on cycles (13 times the best, against 1.5): a step of two rows may lead only to hubs.
- **Waiting for a long list costs nothing in regret**, and a query that meets none reads exactly what it read before.
- **Plain shapes.** As first landed, looking ahead took 5% of a gateway's CPU on the stand-in: its heavy queries looked, and found the order they had.
  Each member's threshold now rises while looking saves nothing (`Patience`). By a profile on a busy machine that left 1.7%, and 0.4% for asking each list's length.
- **Reading less.** Not looking up a key that the last row had, with no columns for given or dead places, took regret from about 1.4 to 1.14. The model's best order
  looks every row up, so regret under 1 is possible.
- **Not built: multiway intersection that skips through sorted lists.** A check of one pair is already a binary search in the subject's list, so the smaller side is read and
  the hub is not. Skipping could save only that search, and lists from different layers share no order.

What went wrong on the way, all found by printing each look of the worst queries:

| Guess | What happened | Now |
|---|---|---|
| A start that was given up costs at least what was left of it | One bad *order* barred every order from that constant: 109,000 entries where 1,300 would do | The run remembers the hub itself: which pattern, from which start |
| A wide margin (2.5) stops needless new starts | It also kept the larger of two hubs: 1.62 against 1.49 with 1.3 | A margin of 1.3, plus twice the reads so far |
| A new start is a new order | Samples missed the same hub again, and one query restarted into the same rows six times | A start that leads to the rows in hand is dropped |
| Products of two constants' rows only mislead the samples | Leaving them out gave 1.45 against 1.37 | They are weighed after the first step |
| The step at hand says how many samples are worth taking | A short step before a heavy query got four: 1.91 against 1.63 | The search is repeated with more once the whole cost is known |
| Planning again still helps on a copy | It restarted 368 runs in 2 minutes that had already found their order | Its floor on a copy is 100 ms |

A pattern that only adds a value is moved to where the rows are fewest. At first it could be put after another that had itself been moved, and so before
what it needed. No test met that; it was found by reading, and each order is now checked as it is built.

## Across stores

The old re-plan came too late and believed too much. Its budget was six times a mean that hubs had raised, the hub arrived whole in the first page, and the
other side was judged by its mean too. A class for constants that "ran heavy" is the design that remembers which keys lead to hubs: it is in 89dfa10's rows above. It cannot say
which side was heavy, nor help a constant's first query. It is kept across stores only.

Racing on doubling budgets would read part of every hub, in every store. The replica knows the length beforehand, so it says so and waits, and the first run loses nothing by waiting.

| `planner=baseline`, `copies=off`, seed 1 | `hubs`: regret | Astray of 1,500 | Work, µs | `hostile`: regret | Work, µs |
|---|---|---|---|---|---|
| No race | 5.24 | 168 | 1,850 | 56 | 9,900 |
| Race any plan that avoids the *step* | 1.66 | 15 | 1,640 | 33 | 21,300 |
| Avoid the *look-up*, and promise half the work | 1.71 | 13 | 1,240 | 46 | 9,900 |
| Make the hub look 2, 12 times its size (it was 4; 8 was chosen) | 1.98, 1.40 | 19, 11 | 1,250, 1,290 | | |
| Announce from 144, 480 entries (it is 240) | 1.75, 1.92 | 15, 13 | 1,270, 1,260 | | |
| With 8, and finer sizes of hub | 1.44 | 14 of 2,000 | 1,290 | 36 | 16,000 |
| And with no way around, put a large hub off on hope | 1.45 | 12 of 2,000 | 1,320 | 23 | 12,800 |
| And rest losing detours under the baseline too | 1.54 | 12 of 2,000 | 1,310 | 33 | 10,600 |

The `hostile` samples differ in size, from 500 to 1,500 queries.

- With races, the old re-plan does harm: it restarts a run that has just proved its hub the smaller. On `hubs` with learning, three passes of 4,000 queries gave 1.88, 1.78 and 1.70 with
  its floor at 2 ms, and 1.55, 1.54 and 1.54 at 40 ms, which was kept. Without the class for heavy constants as well they gave 1.56, 1.62 and 1.75, so that stays.
- The first detours asked the same lists by another join method. A hub belongs to a pattern and the ends that are sent, so that is what is avoided.
- Entries are not the cost. Without key filters a detour sends each key to twelve stores, and can read half as much for more work. That made the baseline dearer, which would have
  flattered learning. So a detour's account is kept under the baseline too, though that is a kind of history.
- **Missed at first:** across stores, too many queries still went astray, and a first query on `hostile` most of all. There the catalog gives the wide and the rare property one fan-out, so
  nothing but running shows which is which. Sample rows would cost a round for each step.

## Scouts across stores

The rounds that sample rows cost are worth paying once a query is to read 1,000 entries. So a guessed detour now gets a small allowance, and after it the same `Lookahead`
runs at the gateway, with each pattern sampled by one round (`Plan.Sample`). Figures are counts from `explain --analyze`, seed 1, 4 million edges, `copies=off`, with learning, one run each.
Each row adds to the last. Only 03b442b8 and later were committed.

| Regret (astray), work in µs | `hubs`, first 2,000 | `hubs`, 10,000 to 12,000 | `hostile`, first 2,000 | `hostile`, after 6,000 or 8,000 |
|---|---|---|---|---|
| 3cd6e8a | 1.54 (9), 1,216 | | 6.32 (81), 2,411 | 1.78 (1), 1,308 |
| Scouts, checks for lists, a guard on keys sent ahead | 1.35 (2), 1,733 | 1.34 (9), 1,360 | 2.26 (0), 1,998 | 1.45 (0), 1,257 |
| A guess is allowed so many entries in all; scouted orders choose their methods | 1.38 (1), 1,540 | 1.37 (5), 1,223 | | 1.43 (0), 1,313 |
| No guesses inside guesses | 1.37 (1), 1,549 | 1.32 (4), 1,194 | | 1.40 (0), 1,269 |
| Earlier announcements, and fewer keys sent ahead | | 1.36 (2), 1,263 | | 1.11 (0), 1,168 |
| Strict allowances, and quick trust in plain plans | | 1.26 (0), 1,272 | | |

On `hubs` this buys the tail and not the mean: work is about what it was. Printing each step of the worst queries showed that three causes were not the order at all.

- **Keys sent ahead.** The wide property was asked for before the rare one had dropped the rows. Such a request now always announces, and is thrown away if its keys are no longer all needed.
- **Fetching lists to check a few rows.** The planner expected thousands of rows, and three came. `CheckOperator` compares the announced length with the rows in hand, and reads the smaller side.
  That is the intersection across stores. One that skips through sorted lists is still not built: on a copy no query went astray without it.
- **A replica announced a twelfth of the list**, having guessed the other keys from none. It now asks the degrees of sixteen.

Wrong guesses: that guesses inside guesses and hopeful beliefs were still needed (both are gone); that a hub should count against every order from its start, when scouts that see it themselves also see
which test drops it; and that a shard's share of a list goes by the number of stores, not of shards asked.

**A third workload**, thrown away: 800,000 triples of papers in five stores, two of them sharded, with hubs as subjects too, and 3,150 queries in 21 forms, each with its exact best order. With nothing tuned to it, regret
across stores was 1.16 with none astray. On a copy it was 1.34, and all ten astray had their constants in `VALUES`, which scouts could not see past. With that mended it is 1.08 and none.
Later runs across stores had one or two astray, all under a bare `LIMIT`, where no list is announced. That is not mended.

**What plain shapes pay** is the rounds of announcements and of scouts that only agree. Mean work in µs with `copies=off`, for the second half of the queries:

| | 89dfa10 | 3cd6e8a | Threshold rises 10% a time | It doubles until a detour has saved much |
|---|---|---|---|---|
| Stand-in, 8,000 queries | 626 | 646 | 672 | 655 |
| Drug data, 4,000 | 1,796 | 2,305 | 2,301 | 2,406 |

So the target of 3% is missed across stores, though 89dfa10's `explain` leaves out what a re-plan threw away. I first blamed the stricter rule for sending keys ahead, and loosening it changed nothing (674).
Half of the drug data's loss is one text search, whose cause was not found. For the rest I suspect that a list inside a fragment is priced as if all of it travelled.

## On seeds not tuned to

`bench regret --edges 4M --seed 23 --rate 200` at 67616c94, one run each. No query of the 28,000 went astray.

| Regret | At first | 30 s | 2 minutes | After the bulk load |
|---|---|---|---|---|
| `hubs`: a copy, the stores | 0.94, 1.03 | 1.11, 1.13 | 1.03, 1.07 | |
| `hostile`: a copy, the stores | 1.12, 1.87 | 1.05, 1.12 | 1.04, 1.07 | 1.04, 1.12 |

`bench goodput --warmup 70s --step 10s --hold 30s --draws 30000 --connections 500`, same commit, seed 31, 4 million edges, one replica, three cores for all roles. One run each, side by side with the scenarios on a machine that ran nothing else:

| | Peak | Best step of 10 s | Held for 30 s | CPU a query at that rate, ms |
|---|---|---|---|---|
| Stand-in | 8,426 | 6,279 | yes | 0.32 |
| `hostile` | 9,799 | 8,372 | no: p99 44 ms, 254 refused | 0.25 |
| `hubs` | 6,422 | 4,174 | no: p99 53 ms | 0.45 |

With copies, `contention` met its 3 targets. `staleness` met 5 of 6: 225 queries were refused after the delete, and in a repeat that was when the worn copy began to be rebuilt. `thrash` met 12 of 13, and no pause moved a copy,
but 38 plans changed from the first pause on against 12 before, with only 6 adoptions. Starting no new class on an untried plan did not mend that (34 against 9). The model also chose plans when small writes had moved the counts, and on a copy it no longer does.

## What a new shape costs

Three percent of queries are one-off shapes, and I expected planning them to be the tail on one core. It is not. For 4,000 one-off shapes of the stand-in, in CPU time on one core of a busy machine:

| On a copy: mean (p99) in ms | Shapes 100 to 500 | 500 to 2,000 | Warm | Garbage, KB |
|---|---|---|---|---|
| Before 0185aa3c | 0.87 (3.4) | 0.88 (2.7) | 0.29 (1.1) | 303 |
| With a greedy plan as a bound, no join methods on a copy, sources proved once | | | 0.12 (0.6) | 108 |
| And stopping at a greedy plan under 20 µs | 0.95 (4.4) | 0.39 (1.7) | 0.15 (0.7) | 80 |

The last was dropped: its plans were 3% dearer, for no gain above the noise. Across stores, warm planning went from 0.43 to 0.21 ms.

The tail was what the shapes *left behind*, which the collector copied. In a flood, a shape is now remembered only when it comes again. The learning thread took 1.8% of a core at 300 queries a second, half of it
looking for searches, and 1.3% of the queries on a copy ran a learned plan. So on a copy only a class that has cost 50 ms is searched, and none starts on an untried plan.

## Sharing the search

Each gateway made its own free trials of every class, and tried again each plan that it had heard of before meeting the class. Now one searches for each
shape and tells the others (`Turns`), and a lease is inherited. Learners in one process, six like shapes, 20 s, each gateway at about the same rate:

| Trial runs (their work over the queries') | 2 gateways | 40 gateways |
|---|---|---|
| 89dfa10 | 68 (20%) | 1,174 (34%) |
| 609e225 | 60 (12%) | 53 (1.3%) |

200 gateways were only simulated: they make the same three fruitless searches as two. Queries are not sent to the searcher, so a shape that no one gateway sees twice is not searched.
