# A cheaper build, shared among gateways

## The problem

A copy's build ran on one gateway while the others idled, began only with the first query, and cost 0.6 to 0.9 µs a triple. At 6 billion edges copies took 14 minutes. A gateway waited up to 90 s for a builder that had died.

## The cost of a triple

These are of a harness that builds from the segment files of 44 million rows and 18 million terms, through the builder's cache of pages, on four threads of a very busy machine. Every step gave tables of exactly the same size as before, which was the check that each choice of layout had stayed the same.

| | CPU ns a row, first build | Second build |
|---|---:|---:|
| Release 0.5.0 | 930 | 600 |
| Now | 560 to 630 | 360 to 410 |

An earlier profile had put 58% in the dictionary, but that was of cold code. Once warm, rows were two thirds. The steps were not timed apart, since like runs differed by more than most of them gain. Their shares of the profile:

| Step | Before | After, of the smaller total |
|---|---:|---:|
| A codebook's windows are found by marking a small bitmap, where each column was sorted | 20% | 9% |
| Rows reach the chunk writer in batches, whose buffers a thread keeps | 19% | 10% |
| Columns are copied from their pages a block at a time | 8% | 5% |
| Terms merge in a tree of losers with offset-value codes, and the shared lengths go on to the writers | 11% | 10% |
| A numbered term's number follows from its predecessor's | 7% | 3% |

**That is 1.6 times, where 3 was the aim.** The profile is now flat: nothing has over 10%, and the most is a cache miss for each new id. Forcing the JIT to inline reads of memory gained nothing, and hashing the symbols' trie so that its reads overlap gained too little to measure.

A real gateway gains less. With `measure-build` at 40 million edges, on four cores that it shared with its replicas, 0.5.0 took 16.9 s and this 13.4 s, in one run each. The gap from the harness was not traced. 300 million edges were not timed, and nor was a shared build.

## Sharing

| Option | Why not, or why |
|---|---|
| Each holder builds some tables, and all exchange them | Tables need the whole dictionary first, and every holder would have to know who has what when one dies. |
| A fixed division of the ranges and slices | The slowest gateway would set the pace. |
| **The builder deals tasks to whoever is free** | A helper keeps nothing that matters, so its failure is a task that the builder does itself. The copy is then passed on as before. |

Helpers read the loans that replicas gave the builder, so all see the same version. The builder pushes each part's ids before the first slice that needs them: fetching them on demand would have needed a second service, and a slice's values need nearly all of a part's ids anyway.

Each helper works out for itself which terms a partial copy uses, which reads the wanted rows once more. Sending those bitmaps was not tried. Neither was building from the stores' own tables, which exist only for stores that queries ask often.

**This has not run at 6 billion edges.**

## During the load

*This was [taken out again](copies-and-loads.md#no-build-during-a-load).*

Merging each load into a copy before it commits would make loads wait. So a gateway without queries takes a load in after its commit. The gateways share the work of loading, but each would merge everything, so only up to three follow.

The first version left that copy in service unless a quarter of it was new terms, which at 10 million edges it was not quite. Nearly all of its ids were then out of order for good. A copy that was begun amid loads is now rebuilt once they end, beside itself.

## A dead builder

A builder that gave no answer was waited for as long as its build would take, since it might only be busy. But a busy node answers late, while a dead one fails at once and a paused one leaves pings unanswered. Those two now get 2 s.
