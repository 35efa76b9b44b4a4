# The workloads and the driver

All figures here come from a 32-core machine that other builds kept at a load of 30 to 70. CPU times
are usable; latencies are not.

## A graph that answers queries at any size

The generator must stream up to 6 billion edges in independent slices, and compute answers at sizes
that no reference engine can hold. So it needs neighbours in both directions with no stored graph. The
queries must also weigh the same at every size, or scaling figures would mean nothing.

| Option | Why not, or why |
|---|---|
| Hash each subject to its objects | Cannot be followed backwards. Not built. |
| Match subject and object stubs through an invertible permutation | Invertible, but edges are then independent: no correlated predicates, and cycles vanish as the graph grows. Not built. |
| A random lift of a base graph | Chosen. |

A base graph of a million edges is drawn in memory by any procedure we like: power laws, shared
topics, edges that close a path. Each base edge gets a shift k, and joins unit u to unit u + k. Both
directions are an array lookup. IRIs and attribute values are hashed from the whole entity, so units
do not look alike to a dictionary or a filter. Three shifts in four are 0, which keeps cycles closed.

| Stand-in, seed 1 | Mean entries | Mean JSON | Not empty | 8,000 entries or more |
|---|---|---|---|---|
| 100,000 edges | 195 | 8.0 KB | 90.4% | 0.0% |
| 10 million | 495 | 16.6 KB | 89.9% | 0.9% |
| 6 billion | 548 | 15.4 KB | 90.9% | 1.4% |

Six threads wrote 214 million triples of the 6-billion graph to nowhere at 50 million a second, or
8.8 million for each CPU-second.

The price: the largest hub does not grow with the graph, there are just more of them. And all units
have one topology, which an engine could in principle exploit; ours knows nothing of it.

## Hitting the stated weight on every seed

Under Zipf traffic the first three of 500 shapes carry 27%, so with random ranks the mean weight would
be whatever those three happen to be. Shapes are therefore measured on a reference graph, and ranks are
swapped until the traffic's entries, bytes, non-empty share, heavy share and pattern count meet their
targets. A shape's outline (form, size, features) is drawn before any retry, so that rejecting empty
or huge shapes does not drift towards easy ones.

Aiming at exactly the stated figures gave 481 entries, 16.9 KB and 0.8% heavy queries on seed 1:
one-off shapes are capped below the heavy mark, and 400 samples of a heavy tail are noisy. With
slightly moved targets, seeds 1 to 3 give 495 to 559 entries, 15.5 to 16.6 KB and 0.9 to 1.1%.

"Entries with the best plan" is the count of a search that picks, for each partial row, the pattern
with the fewest actual matches. No fixed plan has that knowledge, so a real engine reads more.

A wrong guess: that most random shapes would punish a bad join order. Among orders that start from the
constants, only 4% of shapes have a 100-fold spread, and 22% a tenfold one; a tree with one constant
leaves little choice. The large losses come from starting at another pattern (95% of shapes). Expect a
learning gain near 1 on the stand-in.

## Defeating estimates without knowing the estimator

A trap tuned against our own baseline would die with its next improvement. The hostile data uses
symmetry instead: four families give the same four predicates rotated roles, so every statistic kept
for each predicate is the same for the wide and the rare one. Whatever the formula, it orders some
families wrongly.

The first bulk file grew its predicate tenfold and made queries slower, which looked like success.
Measuring orders in the model showed that the old best order cost under twice the new best: the other
branch was not selective enough to be worth going first. With a more selective branch the stale order
costs 4 to 7 times the best, and `bench profile` now reports that ratio.

## Checking every answer

The driver shares its cores with the cluster and has about 80 µs for each query. We expected to check
only a sample in full. CPU time for each response, over 1,500 real ones with a mean of 18 KB, in four
warm rounds:

| Reader | µs |
|---|---|
| Jackson tree, with no checking at all | 41 to 50 |
| Jackson streaming into the fingerprint (commit `8dfbeb0`) | 35 to 53 |
| Our one-pass scanner, which hashes the bytes in place | 13 to 19 |

With the scanner every answer is checked in full, and the sampling was never built. Against a server
that returns one canned 15 KB answer, at 30,000 queries/s on 3,400 connections and with no writes, the
whole driver took 49 µs a query on two loops and 62 µs on four. Against a real cluster at 4,700
queries/s, with writes, it took 99 µs, probably because at low rates each request pays for a wake-up.

A one-off shape costs 0.5 ms to invent and answer. An open-loop run makes them all beforehand; a
closed loop cannot know how many it needs, and pays 15 µs a query for them in the background.

## Writes that keep answers checkable

Writes to new entities alone would never touch a key that a query reads, which flatters any overlay of
recent writes. Writes that change answers would need the exact commit order. Each write therefore does
both harmless things: it adds new entities, which probes and the audit read back, and it copies a
popular existing edge into a store, which queries read and the set union hides. What this cannot show
is a stale answer to a *workload* query, as from a result cache; only the probes test freshness.

## Checking the checker

- RDF4J's memory store agrees with the model on all 620 shapes and 120 one-off ones, over several
  units, and on the hostile shapes before and after the bulk file. Planted faults (a dropped row, a
  cut result, forgotten writes) are each caught.
- Virtuoso 7.2, on 10 million edges, differed on 47 of 3,876 answers. All eight recurring shapes
  concerned have a `*` or `+` path; in the cases read, it returned extra rows, as its known fault on
  paths would. It took 31 ms of CPU a query over that cold 30 s run.

## The workloads' measured properties

From `bench profile` at 10 million edges; ranges are over seeds 1 to 3, the rest is seed 1:

| | `standin` | `hostile` |
|---|---|---|
| Data | A made-up drug graph with power-law degrees and correlated predicates | Cohorts, cases and agents |
| Stores | 24; the largest holds 20% | 12, all with one vocabulary and namespace |
| Extra copies of triples in other stores | 7% | 5% |
| Shapes | 500 stars, chains, snowflakes and cycles | 120, of four traps |
| Patterns | 2 to 12, median 5 | 3 to 7, median 5 |
| Stores that a shape reads | median 4; 56 to 60% read 2 to 5 | 12 |
| Mean index entries, with the best order | 495 to 559 | 375 |
| Queries that read 8,000 entries or more | 0.9 to 1.1% | none |
| Mean JSON | 15.5 to 16.6 KB | 4.0 KB |
| Answers that are not empty | 90% | 84% |
| Shapes where some order from the constants costs 10 (100) times the best | 22% (4%) | 75% (38%) |
| Shapes where scanning their largest predicate costs 100 times the best | 95% | 100% |
| Shapes whose best order depends on the constant | 16% | none |

Of the stand-in's shapes, 124 have a FILTER comparison, 100 ORDER BY with LIMIT, 83 OPTIONAL, 59
GROUP BY, 47 NOT EXISTS, 42 VALUES, 36 UNION and 29 a path.

In the hostile data, four families of entities use the same predicates in rotated roles, so counts
and heavy hitters for each predicate are alike and mislead. Its patterns come in random order.

| Trap | What estimates miss |
|---|---|
| `correlated` | For these subjects one predicate has dozens of objects, and another nearly none. |
| `behind` | Both constants have one edge, but a hub lies right behind one of them. |
| `cycle` | Two predicates meet, and the wide one must be checked, not followed. |
| `flip` | A later bulk file grows one predicate tenfold. The old best order then costs 4 to 7 times the new one. |

`hubs` is hostile in another way: for 94% of its 120 shapes the best order depends on the constants. Its 6 stores hold reviews, each of a
product, on a site and by an author. A few of those have thousands of reviews, and most have two or three. Half the constants are found by a name or a number.

| Trap | What estimates miss |
|---|---|
| `near`, `far` | Two or three constants that look alike, any of which may have a hub one or two hops behind it. |
| `cycle` | A cycle through entities that may be hubs. |
| `correlated` | Two properties that are wide for some subjects, and tests that agree for some values. |

## The scenarios' targets in full

| Command | Does | Targets |
|---|---|---|
| `learning` | Warms a newly loaded cluster with `planner=baseline`, then sends 2 minutes of traffic. | Regret within 1.5 after 30 s and 1.2 at the end. 95% intervals hold 90% of runs. |
| `thrash` | After 105 s of calm, pauses every replica of a mirrored store for 2 s at second 10, 30, 40 and 50. From second 65 to 125 lets them run for 5 ms in every 50. | No lease lapses, and the pauses change no plan (see below). Runs are planned again no more often than before, nor more often in the pauses and the slowness than between them. No query goes unanswered. Queries that do not need the store keep a p99 of 40 ms, and all have it 3 s after the last pause. The slow store's queries are as quick as usual within 30 s, and stay so. The timeline has both stores' CPU use. |
| `staleness --workload hostile` | Loads the bulk file at second 10 and goes on for `--phase` (30 s). Then the same with its deletion. | No query takes over 1 s. Each second's p99 is within 40 ms after 5 s. Regret is within 1.5 at the end. |
| `contention` | Sends 80% of the traffic to three shapes. | Learning threads and planners take under 3% of the CPU time. No trial, failure or rare shape's sample is shed. Produced = logged + shed. |
| `outage` | Kills every planner, and goes on for `--duration` (10 minutes). `cluster up` starts them again. | p99 stays within 40 ms, and the peak falls by under 10%. |

Plans change with no fault too, so `thrash` reads each change's time, stores and reason from `/shapes`, with an administrator's token, and prints the suspects.
A shape is exposed if it reads the store or its mirror. "No more" means within two standard deviations.

- In a pause and the 3 s after it, no exposed shape's plan is revoked, and those shapes change plan no more than in the 5 s before it.
- From the first pause on, no class of any shape has a plan revoked twice.
- From the first pause on there are no more changes, adoptions or revocations than in the 115 s before, and the exposed shapes have no larger share of the changes.

`thrash` sends SIGSTOP and SIGCONT to the processes that `--status` lists for the store. It needs
Linux and a local cluster in which no process holds two stores, and it resumes them when it exits. If
`staleness` is interrupted, remove its file before the next run: write it with `generate --bulk` and
post it to `/load?store=site12&delete=true`.

Each warms the cluster up for `--warmup` (60 s), checks every answer, and prints `met` or `MISSED` for each target.

| Command | Does | Targets |
|---|---|---|
| `failover --rate R --dir D` | Pauses for 5 s, and later kills and restarts, the busiest planner, each ledger member and the busiest replica, unless they are gateways too. R should be 70% of goodput. | No query fails, each second's p99 is under 100 ms, and no write takes over 2 s. |
| `surge` | Finds the peak with `--clients`. Then, for 15 s each and on top of 40% of the peak, offers `--times` the peak (2 and 5), and floods with `--retrying` clients that ask again 5 ms after a 429. | 80% of the peak is served, refusals take under 40 ms at p99, latency is normal within 5 s, and resident memory grows by under 10%. |
| `heavy --rate R` | Three times, adds twenty clients who send a cross join, a wide star and a sort of everything, with `timeout=30`. Then abandons, cancels and times out such queries. | The light queries' p99 less than doubles, and the nodes are idle within 3 s. |

`failover` needs Linux, and leaves `--status` out of date.

## How the driver checks answers

The generator computes each answer from its own model, which a test compares with RDF4J. The driver sends from a sample of 200,000 recurring queries (`--draws`),
and compares a 64-bit fingerprint of every response, which covers the order of rows where there is an `ORDER BY`.

Writes run at 5% of the query rate (`--writes`), on the predicates that the queries read. They add new entities, and repeat existing edges in other stores, so no expected answer changes.
A quarter of them delete an earlier insert. One in five is followed at once by a query that must see it, and after the run every acknowledged write is checked.

Queries weigh the same at every size from a million edges. Shapes follow a Zipf law with exponent 1, and constants one with 0.8, hubs
included. 3% of queries have a shape that never recurs. A constant that gives over 5,000 rows, or takes the model over 120,000 steps, is not sent.
`failover` leaves `status.json` out of date. If `staleness` is interrupted, write its file with `generate --bulk` and post it to `/load?store=site12&delete=true`.
