# Large copies

Before a run of 6.4 billion triples on machines of 32 GiB with 20 GiB of free disk, I read the copy's code for what grows with the data, and tried the same ratios at 20 and 100 million edges.
All figures are single runs on four cores of a shared machine, with the whole cluster on them. The 100 million lay in 144 shards and 228 segments, which is harder on a merge than the usual 29.

## What would have broken

| What | How I knew | Now |
|---|---|---|
| With under twice its size of free disk, no copy was built or lent | The code | A copy goes from memory to memory, still in a chain. It is saved only if there is room. |
| First groups did not fit | At 60% fit one of three overshot at the end of its build, and all were packed again | Sizes go by density, below |
| A build that ran out of room on any thread but its first was begun again, and taught nothing | A log | The reason reaches the caller |
| An estimate visited every chunk of a table | With chunks of 4,096 rows, 54,000 as at full size, it took about a tenth of the queries' time | A table keeps running sums |
| Ranges of terms, and the searches for them, grew with terms times segments | The code: millions of round trips | Eight ranges for each thread |
| One thread wrote the largest table | [Goodput](goodput.md) | Tables are cut by key into slices |

**Sizes.** With `x = log2(subjects × objects / triples)`, a triple's two rows take about `2x + min(x, 12)` bits. Over 72 predicates at both sizes, a fit of that form erred by 8%, and the best constant for each triple and key by 35%.
The old constants came to 3.35 bytes, where tables took 4.52 and 4.81. By that trend 6 billion edges take 37 to 41 GB, and have 1.5 billion terms of the 1.87 that ids allow.

## A build under overload

128 clients in a closed loop filled the cores from the start.

| Each step, on top of the last | Idle | Overloaded |
|---|---:|---:|
| Slices, and fewer searches | 46 s, profiled | |
| A tree of losers for rows, where a heap took a fifth of the time | | 188 s, with the small chunks |
| Up to four times the threads, while the build has under 60% of the cores | | Not done after 120 s |
| Every segment is read a batch ahead, on a virtual thread; 64 threads search | | **61 s** |
| Fewer comparisons of terms (3d7dc958) | **25 s** | |

I took it for a lack of CPU, but it was waiting. A request passes two busy event loops, and a thread that merged 228 segments waited for each in turn. More threads only left a tail of a minute, on the ranges that all segments share.
Whether the spare threads are still needed was not measured. Queries pay for the build: their rate fell from about 2,500 a second to 1,000.

**32 cores were not measured.** The gateway took 84 s of CPU for 107 million triples, which would be 8 s for 300 million there.

**The target of 1.2 times in memory is missed, at about 1.56.** With 11 threads on local files, a copy of 519 MiB peaked at 621 outside the heap, with 114 of live heap; the cache of borrowed pages adds 76. A segment's ids are freed once its last table is written, which gave back only some 30 MiB of them.

## Loads into a full copy

A load's new terms became a packed run only if they were 65,536 or more, and only seven times. Otherwise each took about 45 bytes of heap until its page of 16,384 was full. Now loads of 256 terms get a run, with a Bloom filter so that many runs do not slow a search. That least size doubles with each 32 runs.

At 21 million triples and 90% full, two loads of 5% with new names were followed with no rebuild and no refusal, and left the copy 99.8% full. The planner then dropped some predicates, as it does past 96%, and about 1.5% of queries asked a store for a part.

Loads of another seed under the same names still do not fit: the first took 11%, and part of the second found no room, so a store lagged until the planner had narrowed the copy. Folding did not help.
Probably the cause is that they give second values to subjects that had one, so whole chunks need starts. Seven of 18,750 queries failed in that run, for a cause that I did not find.

## After many writes

Half a million writes at 20 million edges are as 22 minutes at full rate are to 300 million. A query took the gateway 0.142 and 0.151 ms before them, and 0.129 and 0.138 after, with no writes under way and warmer code. No path for changed rows showed in the profile.
The copy grew from 104 to 131 MB. Unfolded changes may take a sixteenth of the heap, which here was more than the copy.

## Under faults

One run of the fault checker (seed 1, 90 s, four nodes, 100 reads and 20 writes a second) had a pause, a restart and a deleted copy. No answer was wrong and no write lost, but **it failed**: 11 aggregates ran past their deadline of 10 s, the first of them sent before any fault.
The code from before this work failed the same way, with eight. Both runs had filled their four cores while the first copies were built. The cause was not traced further.
