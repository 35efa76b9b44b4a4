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
