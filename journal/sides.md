# Sides and sampled paths

**Decision.** A side of a join that nothing reads becomes a set of keys. A join builds the sides that its look-ahead counted on, and its samples follow paths. Rows that share one end of a path are decided by one walk.

## The problem

About 40 heavy shapes have a second constant, two steps from the main chain: the reactions that some class of drugs lists, say. Such a *side* is best read once, and rows tested against it. The worst shapes were those where that failed. Printing what each look-ahead believed, beside the rows that came, showed five causes.

| Cause | Change |
|---|---|
| A side could not contain a path, so 210,000 rows were crossed with 48 constants before the path was tested. | A path may end a side. The optimizer also charges each pair that a path must test. |
| A side listed its rows, so a row came out once for each drug that lists its reaction. | A side that binds nothing for a reader is a bitmap of keys, with counts if rows are counted. Under `DISTINCT` its own steps drop repeats. |
| Samples stopped at a path, so all that came after it was a guess. | With 32 scouts or more, they walk it for about a batch of ends. |
| The look-ahead chose an order for a side's sake. The first batch then had 24 rows, the side seemed too dear for those, and every later batch took a bad detour. | A side may read four times what its sample promised, whatever the batch. |
| A variable was taken to have no more values than any of its patterns has, even one that had not run. So a scan of 71,000 labels seemed to lead to 86 journals at no cost. | Each pattern has its own counts, which hold once it has run. |

## What each change gains

Mean times of 12 or 24 queries of a shape, in ms, on a copy of 5 million edges with the baseline plan. The machine was busy, and equal builds differed by a tenth. Where a row says *switched*, one process ran both ways in turn.

| Change | Shape | Before | After |
|---|---|---|---|
| Paths in sides and samples, and the cost of pairs | `path-reports-under-a-reaction-group` | 394, at most 1,536 | 36, at most 74 |
| Keys of a side | `split-reactions-of-a-formulary` | 20 | 14 |
| One walk from a shared end | `path-influence-on-a-drugs-literature` | 166, at most 635 | 20, at most 28 |
| Counts by pattern | `chain-journals-of-cocited-papers`, its slowest | 672 | Under 130 |
| Sides are built as promised, switched | All, by traffic | 12.2 | 12.1 |
| The sort key is fetched before dear steps, switched | `optional-uncited-papers` | 9.5 | 4.1 |
| Scouts grow with the cube root of the cost past 32, switched | All, by traffic | 12.5 and 14.9 | 12.0 and 14.2 |
| A merge expects the repeats that the rows it skipped would have found, switched | `chain-headings-three-citations-back` | 51 | 36 |
| A pattern that no scout matches is taken to have whole lists, switched | `rollup-journals-writing-on-an-indication` | 12.6 | 5.2 |
| All | All, by traffic | 21.7 | 11.6 |

## What went wrong

- **Cheaper sides made one chain ten times slower.** An order that began with a scan had always looked too cheap, by the fifth cause above. With a cheap side at its end, it now won. A first fix gave each pattern its own counts, but took them from the stores that the pattern would be sent to. A copy gives the matches of all stores.
- **A wrong guess: a search between two ends looked at its known edges too often.** Spacing the looks by their cost changed nothing that could be measured. Each look follows lists all over memory, so even a few cost more than the exploring. One walk that keeps no edges is over ten times quicker for each edge, and now gets 16 times the edges.
- **A learned plan hid the problem.** For the worst path shape, learning had found a plan that was five times better on average, and took 700 ms for some constants.

## Not done

- A path inside a join is walked only from the end that the optimizer chose.
- The share of rows that a side keeps is estimated from pairs of scouts, which is rough where few pairs match.
- A join cannot start again once a row has left it, though under `DISTINCT` that would be harmless.
