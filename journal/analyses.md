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

## An index by value

Ids are in the order of their terms' bytes, so `100.5` lies between `10` and `11`, and the index's order served neither ranges nor first rows. A chunk that is scanned a second time now gets its objects and counts unpacked, and sorted by value when that is first needed.
It is a cache, by the chunk's identity, so the copy's format is unchanged and a fold costs one chunk's sort. Changes since the fold are applied as it is read. Ids that are their values would need none of this, but a new format; they were not built.

- **Ranges** bisect that order with the query's own filter, so no rule of comparison is written twice. Only values of one type are bisected: beside a float, a decimal is rounded and a double is not.
- **First rows** join the rest of the pattern to the best objects, a few at a time. That is tried only if the estimates say it pays, and is given up after a quarter of the plain plan's rows.
- **First groups** are picked by a `double` for each aggregate, before any result becomes a term.

One core, 20 million edges, the range of medians over repeats. The host's speed swung by a factor of two. Ours include 0.6 ms for HTTP and the snapshot. DuckDB has integer ids and typed columns.

| ms | Before | Now | DuckDB |
|---|---|---|---|
| Count by type | 0.9 | 0.6 | 6.3–9.5 |
| Top ten reactions | 2.6 | 1.9–2.5 | 5.6–8.6, twice 43 |
| An average of 283,000 decimals, 247,000 different | 4.7–6.4 | 2.7–4.6 | 0.8–1.2 |
| A range of those | 3.6–5.1 | 0.6–0.8 | 4.2–5.5 |
| A range of dates | 0.6 | 0.6 | 0.9–1.2 |
| A join, and the top ten averages by drug | 103–139 | 34–37 | 20–35 |
| The top ten pairs of drug and reaction | 245–267 | 238–280 | 188–330, once 663 |
| The ten largest decimals | 16–18 | 0.6 | 3.6–19 |
| The latest 50, with two joins | 32–45 | 0.6 | 36–109 |

The average still misses twice DuckDB's time. It makes five passes over each batch, and looks each value up by its id.

What failed: keeping a group's sum in registers gained nothing, since the overflow checks stayed; a loop with no branch, checked once, halved the adding. Long division in place of `BigDecimal` for means gained nothing that showed through the noise, as the results were still interned and parsed again.
Picking the first groups took that query from about 100 ms to 35. Without its `LIMIT` it still pays for all results.

The 42 panels, each the best of three in turn with Virtuoso 7.2 on the same core, took 540 ms against 3,651: **6.8 times in all, but 3.0 by the geometric mean**. Ten were five times as fast, and one was slower. Our database had had a few thousand writes, so nine answers had a further month or year.

A scan of 50 million entries, best of five: a sum of products took 0.72 s on one core and 0.28 on four, and groups by a computed key 2.6 and 1.1. The cores were of a busy host, and eight idle ones were not tried.

## Not built

Groups of a join in the index's order: they are hashed. Only the groups of one pattern's objects come from the index.
