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
