# Paths from many starts

**Problem.** A path listed every pair of a start and an end, whatever read them. On 8,000 papers that cite three others each, `SELECT DISTINCT ?b { ?a :kind :Paper ; :cites+ ?b }` made 60 million rows to give 7,600. A test of `?x :cites+ ?x` walked the graph once for each node. The `path` shapes of the [heavy workload](heavy-workload.md) took an eighth of its CPU time.

**Decision.** What the reader needs picks the method. Each is linear in the nodes and edges that can be reached, except where the answer itself is a list of pairs.

| The reader needs | Method |
|---|---|
| Only the ends, and no repeats | Rows that differ only in their start are one search from a set. `Sink.destination` tells it that a later batch goes where an earlier one went, so its marks last. |
| Only the starts, and the ends are merely tested | The tests become the path's goal. Each node is tested once, and what leads to a goal is marked backwards. |
| One end, and the other is not even tested | One step for `+`, and none for `*` |
| Whether given pairs are connected | Tarjan's strongly connected components decide cycles and most other pairs. A repeated pair costs one look-up. |
| A count by either end | 64 searches share a word for each node, as in multi-source breadth-first search, and are counted together. |
| Every pair | The same 64 searches, listed |

A fragment answers for each key apart. So a walk from many keys leaves its fragment and runs at the gateway, if it is expected to give over 4,800 pairs.

## What each change gains

All times are in ms, from three nodes on two cores of a machine with a load of 50 to 140. Trust only ratios over two. Each row below uses one change, and is the best of up to six runs. `:cites` is random, and `:sub` is a tree of 200,000 nodes.

| Query | Change | 0.5.0 on a copy | Now | Now from the stores |
|---|---|---|---|---|
| `DISTINCT ?b { ?a :kind :Paper ; :cites+ ?b }` | One search from a set | over 6,000 | 8 | 49 |
| `COUNT(DISTINCT ?a) { ?a :cites+ ?b . ?b :kind :Paper }` | That, backwards, or a goal | over 6,000 | 6 | 44 |
| `DISTINCT ?c { ?c :cites/:cites* ?c }` | Components | 5,623 | 21 | 48 |
| `?c :cites+ ?c` with `LIMIT 1` | Components, and one row first | 2,592 | 18 | 17 |
| `COUNT(*) { ?a :cites+ ?b }` | Counting by words | 3,348 | 360 | 438 |
| | And one search for each component | | 53 | 61 |
| `COUNT(?a)` for each `?b` | Those, once the count no longer reads `?a` | 5,854 | 44 | 85 |
| `DISTINCT ?x ?l { ?x :sub*/:sub* :c1 ; :label ?l }` | Mostly the estimate | 349 | 59 | 74 |
| `NOT EXISTS` of a path to three nodes | None helps | 12 | 23 | 98 |

The last is a loss, if it is not noise: its 24,000 pairs never repeat, and the first batch is hashed to find that out. It did not show again with [later changes](sides.md): six other wordings of `NOT EXISTS` and `MINUS` over a path took 4 to 163 ms, each at most four fifths of 0.5.0's time beside it. That very query was not run again.

Mean times of the heavy workload's shapes on a copy, at 5 million edges. The last column includes merged rows.

| Shape | 0.5.0 | With goals and 64 searches | With a lone walk that keeps no edges, and remembered pairs | Now |
|---|---|---|---|---|
| Reports under a reaction group | 694 | 124 | 104 | 42 |
| Ancestry of an author's work | 101 | 97 | 28 | 22 |
| Drugs under a pathway | 18 | 37 | 19 | 7 |
| All seven, by traffic | 258 | 79 | 62 | 24 |

CPU time fell from 294 ms to 29. That is 94 ns of elapsed time an entry, where the limit is 12 on an idle machine. In the ancestry's first profile, look-ups took a fifth; numbering nodes and passing over the stored edges three times took the rest.

## Two paths in a row

`?x :sub+/:sub+ :c1 ; :label ?l` was planned to start from every label. The estimate took each end of a step for an inner node, so two walks down a tree with 12 children to a node promised two million rows and gave 231. Steps after the first now go on only from the share of ends that can start one.

The first guess was the check that the start of a `*` path is in the graph, which asks every predicate. It was a fifth of the look-ups, and not the cause. Paths that share their ends now share one check all the same.

## Wrong turns

- Marks that last for the whole run are wrong. `OPTIONAL` and `EXISTS` number their rows afresh in each batch, and a join may start again and throw rows away. Hence the destination, which is unknown unless an operator vouches for it.
- That one end is a node does not spare the other's check inside a repeated step: there the start stands like a constant, and may be absent.
- A test of many batches took a minute across shards, and the walk was not at fault. Its step was planned to fetch a list too long to remember, and read it again on every level. Any pattern now checks its rows once it has met such a list.

## What is left

- `COUNT(DISTINCT ?b)` for each start still lists every pair.
- From the stores, a walk over two stores costs about 1.4 µs an edge, nearly all of it in sending and finding terms as text.
- The heavy shapes take about 550 ms of CPU time from the stores, where their joins dominate.
- The optimizer costs a merged walk as if it listed pairs. Both directions are linear, so no case was found where that matters.
