# Patches: reduce the rows first, then load

## The problem

A change of 1% could be atomic only by replacing its store. A bulk load already deletes and inserts in one commit, but all its deletes come first, and in a patch the order of rows counts.

So the gateway keeps only the last committed row of each quad. Rows are partitioned by hash into one scratch file, 64 ways and again if need be, which takes a few megabytes of heap at any size. Reading the rows backwards against a set of later deletes would keep their order, but needs a pass for each heapful of deletes; it was not built.

## Jena's reader

It was the first choice, and was tried on a million rows, on one core of a shared machine:

| | `RDFPatchReaderText` 6.2.0 | Our N-Quads parser, with Jena's tokenizer for other rows |
|---|---|---|
| To our terms | 0.96 s | 0.36 s, with the partitioning; reducing takes 0.25 s more |
| `_:abcd` | Becomes the node `bcd` | Keeps its label |
| A transaction that is cut short | Accepted | Refused, with its line |
| A literal as a subject, or a relative IRI | Accepted, and its listener learns no line | Refused, with its line |

The second row decided, since exports write blank nodes that way. Tests read what Jena's writer writes.

## Cost

One node on three cores of a shared machine, with 20 million triples. The patch deletes 100,000 and adds 100,000, spread evenly. CPU time runs until the node is idle again. Patches were measured three times, and the replacement once.

| | Replacing | The patch | Share |
|---|---|---|---|
| No serving copy: time | 20.5 s | 0.52 to 0.57 s | 2.6% |
| CPU | 60 s | 1.3 to 2.0 s | 2.7% |
| With a copy: time | 21.7 s | 2.3 to 2.8 s | 12% |
| CPU | 76 s | 5.5, 5.7 and 15.8 s | 12% |

With a copy, the aim of a tenth is missed. Four fifths of the time is the copy's: it rewrites every chunk that a load touches, and an even spread touches all. The patch waits for that, so the next query was served by the copy. After the replacement it was not, and the node took up to 13 s more to settle.

At 100 million triples, with `--nodes 3 --gateways 1` on a quiet machine of 32 cores (fe3c7925, a single run), three patches in a row each deleted 500,000 and added 500,000. They took 18.5, 4.8 and 5.1 s, and 117, 41 and 46 s of the server's CPU, counted until 6 s after each.
Replacing the store took 43.7 s, and 477 of CPU. So the later two cost just under a tenth in CPU and just over in time, and the first cost a quarter and two fifths. A copy served every probe, about nine a second, throughout all four.

## Cutting it

Three nodes on four cores of a shared machine had 24 million triples, and took three patches of 1% in a row. A profile showed three causes, and that counting until 6 s after a patch had hidden much of its cost.

| Cause | Change | By itself |
|---|---|---|
| The copy rewrote every chunk to stage the rows, and again from 10 s later to fold them | Rows under a 64th of their chunk become one sorted run of changes, for up to 2 million entries. Before, only 8,192 could, one by one | Two rewrites of 2.9 s for each patch became one of 3.6 s for all three |
| The merge that ends a run of loads would rewrite each replica's shard, from 20 s after a patch of a 128th | It waits until loads come to an eighth of the shard | Read in the code and shown by a test, but not timed |
| A bulk delete woke all resting segments below it, and a merge looked each deletion up three times | Only the patch is merged, and later passes look only at subjects with deletions of both kinds | Merges took 1.3 to 2.5 s a patch. The first change left 1.6 to 2.2 s, of which look-ups were 0.6 to 1.7; the second was not profiled alone |

| One run each | Patches' time | Their CPU, until 6 s after | The replacement's | Share |
|---|---|---|---|---|
| Before | 4.4, 4.7, 4.5 s | 13.8, 17.2, 16.9 s | 130 s | 11 to 13% |
| All but the fewer look-ups | 2.3, 2.4, 2.4 s | 9.6, 9.3, 8.5 s | | |
| After | 1.9, 1.6, 1.8 s | 5.9, 5.8, 4.4 s | 151 s | 3 to 4% |

The first two rows ran under the profiler, and the last left more time between writes. Counted until 30 s after the third patch, which has the fold, the three took 9.4 s each, or 6%. Parsing a patch, building its segments and linking them on three replicas take about 1.5 s; the rest is compiling, merging and the idle cluster. It has yet to be measured at 100 million.

The prices: a commit holds the gateway's feed for longer, 12 to 20 ms here before two fifths of that work were moved or dropped, and perhaps 50 ms at the limit. And readers meet a patch as they do small writes, as changes in the copy and a layer in the stores, until enough has gathered.

Making the rewrite faster was not built. By its profile, a codebook with no sort and a fold in bulk would save under half of its 60 ns a row.

## What failed

A patch that deletes from thousands of graphs which it also makes would have been refused: its deletes relied on those graphs having no home, and a wide load gives them one before it commits. Additions now go first, and a load deletes from the graphs that it fills.
