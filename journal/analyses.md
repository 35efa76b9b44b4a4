# One-off analyses: counts from the index, and idle cores

## The problem

A panel that no [view](views.md) serves is a scan, a few joins and groups. The 42 panels of the `dashboards` workload, with views and the result cache off, took 828 ms in all on one core of a compact copy.
Profiles showed three costs: a term was read and parsed for each row, rows were made only to be counted, and one core did all of it while the others idled.

All figures are for 20 million edges, seed 11, warm, through HTTP. The machine was shared with builds, so a range is the spread of repeats, and differences under a fifth mean nothing.

## What was built

| Change | Commit | How it works | What it gained |
|---|---|---|---|
| Packed values | ecac6f85 | A number or date that fits a long is kept by its id, for all runs on a dictionary. | It is in all figures here, the first ones too. |
| Counts from the index | 2535ce50 | A table sorted by object knows how many rows each object has. `COUNT` by object reads those, and a range skips whole objects. | A count by type takes 0.6 ms. |
| Weighted aggregates | cbc596f7 | Filters and aggregates see each distinct object once, with its count as a weight. | An average fell from 6.6 ms to 3.9–5.1, and a range from 8.4 to 3.2–4.5. |
| Near keys probed together, and remembered outcomes of expressions | 65efe7a9, b95b3ee3 | One loop for sorted probes; an expression of one variable is worked out once for each recent term. | Not measured apart. With the row above, the 42 panels fell from 828 ms to 633. |
| Shared scans | 2535ce50 | The first part of a long scan settles the join order. Idle cores do the other parts, each into groups of its own, which are merged. | 633 ms on one core, 431 on four. |

A helping core never spills. What it has no memory for goes back to the main run, which can, so a query that fits alone also fits with help.
Only idle cores help, since a split costs more CPU time in all.

## Beside other engines

| One core, ms | Here | DuckDB 1.5.1 |
|---|---|---|
| Count by type | 0.6 | 5.6–8.6 |
| The most frequent reactions | 2.0–4.6 | 5–10 |
| An average | 3.9–5.1 | 0.65–1.0 |
| A range of dates | 3.2–4.5 | 0.8–1.25 |
| A join, then an average | 34–94 | 17–27 |
| Groups of drug and reaction | 194–350 | 177–234 |

DuckDB read typed columns, which is about the best that one core can do. We win where the index has the answer, and lose by 3 to 6 times on plain columns of values: it adds an array of numbers, and we turn ids into values.
The 42 panels took Virtuoso 3,113 ms with one thread a query (geometric mean 20.8), against our 633 (5.7).

## What went wrong

- Counts from the index subtracted a deleted row twice when two keys shared one list. The model test of the tables found it.
- Parts of a shared scan saw different newer layers when writes arrived between them, and **lost rows**. Views then kept the error. The tests of the tables had no writes during a scan; e32d8c3b gives each part the same rows, and adds that test.
- Four cores gain only 1.5 times. Most panels take under 10 ms, and the first part and the merge run alone.

## Not built

Top-k in the index's order, and a column of values beside the ids, which the two misses above call for. A scan of 50 million rows on eight idle cores has not been timed.
