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

## What failed

A patch that deletes from thousands of graphs which it also makes would have been refused: its deletes relied on those graphs having no home, and a wide load gives them one before it commits. Additions now go first, and a load deletes from the graphs that it fills.
