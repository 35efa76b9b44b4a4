# Shared sub-joins

**Decision.** Joins that many shapes repeat are not kept as views are. The bar was half of the heavy workload's CPU time, and even a generous estimate stays below it.

## How it was measured

Six queries of each of the 100 heavy shapes ran with `explain --analyze` on a copy of 5.2 million edges. They took 10.4 ms on average, by traffic. Every join of two patterns without a constant, which two or more shapes have, was a candidate. Its rows were counted with a query.

A kept join replaces two steps by one. It was credited with **all** the time of the dearer step, which is too much in three ways: its own rows must still be read, a last step's time includes the grouping after it, and a step's time includes the look-ahead that it calls for. Joins were then chosen by saving for each row, up to a limit on rows. No join was really kept, so these are upper bounds.

| Kept | Rows, times the data | Joins | Saving at most | Rows that a written triple changes |
|---|---|---|---|---|
| Chains whose middle variable nothing else uses | 0.9 | 19 | 14% | 11 |
| | 4.8 | 34 | 22% | 25 |
| | 141 | 52 | 32% | 315 |
| Any two patterns, with all three variables | 1.0 | 27 | 32% | 6 |
| | 4.8 | 65 | 40% | 21 |
| | 145 | 88 | 47% | 250 |

The last column is the mean over the predicates that the kept joins read. The best single join is a report's drugs with its reactions: 15 shapes have it, and its million rows would save 19% at most. The next, reactions with the drugs that list them, has 57 million rows for 9%.

## Why so little

A profile agrees: reading the index takes about a third of the server's time. The rest is hashing, grouping, expressions and choosing orders, which a kept join does not spare. Every heavy query starts at constants and reads a few percent of a join, and merges already keep it from multiplying rows. The joins that would spare the most work are many-to-many, so they are the largest and the dearest to maintain.

Longer joins were not measured. They are larger still, and fewer shapes share them. Across stores a kept join would also spare a round, but it would have to lie in the gateway, where a serving copy already spares all rounds in less memory.
