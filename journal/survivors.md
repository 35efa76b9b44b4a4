# What survives a collection

**Problem.** On [machines of one core](small-machines.md#the-tail) a young collection stopped a gateway for 15 to 19 ms every 5 s, and a mixed one for 30 to 60. The aim was pauses under 5 ms, and 8 µs for a write on each gateway. **Both are missed.**

One gateway was held to one core, with such a machine's options and a heap of 736 MB. It had the stand-in with 5 million edges and 400 queries a second over TLS, and heard the writes of another gateway.
Seven others loaded the machine. Each row is one run of two to three minutes, less its warming up. Writes made the graph grow from run to run, and the copy from 28 to 72 MiB.

## What it was

A throwaway program read a heap dump taken just after a collection, and charged each object in the survivor regions to the field that kept it. These are objects, at 750 writes a second and a collection every 8 s:

| Kept by | Before | After | Change |
|---|---:|---:|---|
| Samples that wait for the learning thread | 11,900 | 2,200 | They keep a bare query, without its request's state or its snapshot's catalog |
| The copy's new terms | 9,500 | 150 | A page is one array of bytes |
| Shared fan-outs, which come anew every few seconds | 8,100 | 5 | Four arrays |
| The terms that writes named lately | 6,900 | 0 | Their bytes are copied into fixed places |
| The copy's state at each version | 6,500 | 0 | Three arrays, read optimistically |
| The feed, and changes that wait for a fold | 3,800 | 3,600 | None. They are 2.5 to 3 MB, in arrays already |
| Commits that admission remembers | 4,000 | 3,100 | None |
| The rest: nearly all the samples, histories and plans of 500 shapes | 34,500 | 29,200 | None |
| **All** | **85,200** | **38,300** | |
| **A young pause, ms** | **14 to 23** | **10.5 to 14.5** | |

The five were not timed apart. By these rows an object costs about 0.13 µs, so each gains 0.8 to 1.3 ms.

**Writes were not most of it,** as "1 KB for each write" had implied. They left a third of the objects, and learning nearly all the others.

## Folds made 43% of the garbage

At 2,500 writes a second a gateway allocated 79 MB a second, of which folds took 34: each grew its own buffers to some 20 MB. They now pass one set on, held softly. That left 54 and 9 MB a second.

The runs below have 2,500 writes a second, and 150 MB of slowly changing objects as ballast, since real gateways had about 300 MB live. Pauses are the median and the longest, in ms.

| Code | Collector | Young | Mixed | Time stopped |
|---|---|---|---|---:|
| Before | As it was | 18, 29 | 22, 40 | 0.69% |
| **All changes (kept)** | **As it was** | 14, 19 | 20, 27 | 0.33% |
| Without the buffers | 16 mixed collections, of regions under 65% live. Only 1,800 writes a second were answered. | 12, 17 | 16, 33 | 0.35% |
| Without the buffers | That, with regions of 2 MB | 11, 17 | 13, 20; **a full one of 276** | 0.71% |
| Without the buffers | That, and promoting at once | 8.5, 18 | 11, 22; **three full ones of 280 to 400** | 1.95% |

Small regions looked best at 750 writes a second, with no pause over 15 ms. But arrays of a megabyte then need regions of their own. Folds and rebuilds filled the heap with those, and small mixed collections could not free it in time.

At 750 writes a second, promoting at once gave 11.6 ms, so no gain. With a young generation of 15% as well, pauses took 8.9 ms, but stopped the gateway for 0.39% of the time and not 0.16%.

One option was kept. Classes are not unloaded by marking, so each time they passed the JVM's threshold there was a full collection of 130 to 200 ms. Those seen were at the start. The threshold is now 256 MB, and a gateway has 70.

## What is left

**The floor of a pause is about 2 ms,** for the JVM's own roots and weak tables. Scanning 4,400 dirty cards takes 3 more, mostly those of shapes' histories, which replace small records in old maps. Copying takes 6.
Under 5 ms would need each shape's history and samples to be changed in place, in arrays, and the waiting changes kept outside the heap.

**A write costs the gateway's loop 38 to 45 µs here, and folding 8 more,** as before. It names about three new terms and changes six rows. Almost half is finding terms, mostly a binary search of the build's dictionary that fails, with caches that queries have emptied.
That is perhaps 200 cache misses, and 8 µs allows about 80. A filter of the build's terms would spare the searches for a byte a term, which is more than numbered IRIs take themselves; and the catalog, the cache's clock and decoding take 10 µs without the copy. It was not built.
