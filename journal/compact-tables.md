# Compact tables

## Problem

A copy took 12 to 13 bytes a triple, one thread merged all of it, 3% of growth meant a rebuild, and a store could not be emptied inside it. The prototype had reached 5.3 bytes with no versions, graphs, rights or writes, and left those on paper.

## What was decided, and what was turned down

These were weighed on paper only. The sizes below met the target at the first try, so no second format was built.

| Question | Taken | Turned down, and why |
|---|---|---|
| Is a text's id an identity? | Yes | The prototype's ids are addresses, and its labels lie in their subjects' order. That saves the two tables of labels, 0.7 bytes a triple here. But joins, `DISTINCT` and groups would all have to compare text. |
| In what order are ids? | That of their bytes | A column for each namespace with numbers as ids. Byte order makes a build a streaming merge with no sort, keeps the engine's quick `ORDER BY`, and left the engine's interface as it was. The price: values are not in order, see below. |
| What is swapped? | A chunk of 260,000 rows | A table. The largest has a tenth of all rows, so its swap would not fit a copy that is 90% full, and a hot key would have it all rewritten. |
| How are namespaces known? | They are not | Each chunk finds the windows of ids that its values lie in, and a run of terms finds its own template. A million namespaces, UUIDs and ids from later writes then need no case of their own. |
| How does a load come in? | Merged in place before its commit, under hidden sources | A layer above the base, as before, which every read must ask until the next rebuild. |
| Where do changes wait? | Beside their chunk, in sorted runs | One hash index for all, as before. A hub's changes are then a chain to be walked, and a scan cannot merge them. |

## What each part gains by itself

Bytes a triple with one part taken out, for the stand-in at 20 million edges (21.4 million triples) and the real drug data (2.86 million). Sizes are exact. Times on the shared machine varied by a factor of two, so only the large differences are given.

| | Stand-in | Real | Time |
|---|---:|---:|---|
| The old segment | 12.16 | 9.75 | |
| **All parts** | **4.90** | **4.42** | |
| No learned symbols | 6.90 | 5.07 | |
| 1,024 symbols, not 4,096 | 4.91 | 4.51 | |
| No terms as numbers | 5.31 | 4.64 | Finding a numbered IRI takes 690 ns, not 200 |
| No gaps for long lists | 5.30 | 5.29 | |
| No prefix shared within a block | 5.23 | 4.59 | |
| Blocks of 8 terms, not 16 | 4.96 | 4.41 | |
| One window of values in a chunk | 5.11 | 4.84 | |
| No directly addressed keys | 4.99 | 4.50 | |

Of the stand-in's 4.90, values take 3.44, text 0.63, sources 0.37, starts 0.35, and keys and numbered terms 0.05 each. Values need a bit more with each doubling of the graph, so they are what grows.
A random value among 2^17 cannot take under 17 bits, so the values are near their floor. What is left is to drop directions that nobody reads, and to share the two directions of a symmetric predicate: about 0.4 and 0.2 here. Neither is built.

| ns, one thread, random keys, shared machine | Old | New |
|---|---:|---:|
| A subject's label, 16 at a time | 106 | 45 to 75 |
| The same, one at a time | 470 | 100 to 220 |
| A row of a scan of labels | 28 | 3 |
| Reading a label | 160 | 100 to 230 |
| **Finding a label** | 820 | **1,700 to 3,200** |
| Finding a numbered IRI | 175 | 200 |

Finding text is the price of having no hash index, which would add 0.5 bytes a triple. A query does it once or twice, and recent terms are remembered. A query that joins many rows from the stores to the copy pays it for each.

Counting a window's start as 128 bits, not 32, keeps large dictionaries of values from costing a second miss, for 0.003 and 0.06 bytes a triple more.

A build takes 0.4 µs of CPU a triple, in parallel by range of terms and by table.

## Changes that change nothing

The stand-in's writes copy popular edges into another store. Each would have put a hot list on the slow path, though the union is the same. So a chunk keeps apart the changes that only touch the sources of a row which stays, and a reader who sees the whole chunk skips those.
My first rule was "the union did not change". It is wrong once the other holder is cleared. The rule is now local to the chunk: an insert is silent if the chunk has the row, and a delete if the row's sources lack that graph.

## What went wrong

- With chunks of eight rows, a codebook chose one window of 31 bits over a dictionary, and two such codes overflowed a field. Only the model test's tiny chunks could show it.
- A list that several cores share had its changed rows subtracted by each of them, in counts. The model test found it once it split its scans.
- I expected the real data to be the hard case for size. Its text is dearer, but its lists are so dense that it comes out below the stand-in.

## Checks

`CompactStoreModelTest` compares every kind of read with sets of quads, through random writes, clears, staged and discarded loads, folds and saves, at old versions and for some stores. `CompactStoreConcurrencyTest` does so with all of those at once, and freed memory is spoilt. `LargeCopyTest` built one table of 2.15 billion rows, in two minutes on two cores.
