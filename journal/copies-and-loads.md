# Builds at half the cost, and none during a load

## The problem

[The last round](sharing-a-build.md) made a build 1.6 times as fast as in 0.5.0, where the aim was 3, and left a flat profile. It had measured stores of one shard. At 6 billion edges each store has several, whose rows and terms interleave, and a triple then cost twice as much. Each gateway of a shared build also read all wanted rows once more, only to learn which terms they use.

All figures here are from three cores of a machine whose load was 30 to 130, so they are CPU times, and like runs differed by a fifth.

## The roofline

A triple is two rows and 0.4 to 0.6 terms. It is read as 13 bytes and written as 5, which memory does in 3 ns. The floor is set by what cannot be done in a stream:

| For each triple | ns |
|---|---:|
| Three random reads of an ordinal's id, with ten misses overlapping | 15 |
| Unpacking and packing four columns of two rows, with no vector instructions | 12 |
| Comparing and copying its terms, and coding their 5 bytes of text | 25 |
| Two sockets, and the first touch of the copy's pages | 15 |

So it is about 70 ns. A warm build is now twice that, and it was three and a half times.

## What changed

A harness built from the segment files through the builder's cache of pages, with no network. Each step gave tables of the same size, to 0.001%.

| CPU ns a triple, warm | Before | Now |
|---|---:|---:|
| 67 million triples in 26 segments | 245 to 290 | 145 to 175 |
| 33 million in 130 segments, five shards to a store | 529 | 226 |
| Two fifths of those, by predicate | 745 to 780 | 515 |

The steps were written together. This is what each took in the profile, in ns a triple of the first case, or of the second where it says so:

| Step | Before | After |
|---|---:|---:|
| Readers work on the merging thread, a thousand rows at a time. Batches of 16,000 had come from another core's cache. A term is no longer copied three times, but overwrites the last from where it differs. | 42 | 23 |
| Ids lie in pages with one word for each 64, on a fitted slope, and each of a look-up's two reads has a loop of its own | 45 | 21 |
| Rows of several shards merge two by two with no branch, in place of a tree of losers (second case) | 62 | 11 |
| A chunk's sources are coded from their distinct values, and a row is checked for the chunk's end by one comparison | 28 | 14 |
| A search for numbered terms skips text, and is not repeated for the writing | 13 | 6 |

**Fetching.** Read-ahead had guessed from the misses, so each reader began with five round trips in turn, and ended by fetching what nobody read. A reader knows its stretch of the file, and now announces it. That took the first case from 997 MiB in 38,000 requests to 846 in 23,000.

**Which terms are used.** The replica now works that out from its own disk, once for all gateways of a build, and sends a bitmap whose empty and full blocks take a byte. In the third case each gateway had fetched 93 MiB for it, of 512 in all.

**A real gateway gains less.** At 150 million edges, two nodes that had just started took 57, 58 and 62 s of CPU time, against 115 for 0.5.0. **That is a half, and the aim was a third.** In a profile of 54 s the build's own threads took 33, lending and sockets 7, the compilers 5, and the nodes' other work 7. What is left of the build is flat again, but for the cache misses of the ids, at a seventh.

**A store that is catching up** was given 0.6 s. Just after a restart, two fifths of that copy were therefore left out, and then fetched like a load, by each holder and with ids out of order. A build now waits for such a store about as long as it will take itself.

**Store tables** share their builds too. That gain was not measured: it needs several machines.

[Helpers had never written a table's last slice](bugs/helpers-left-every-shared-build.md), and left the build when they were given one.

## What did not pay

| Tried or weighed | Outcome |
|---|---|
| `Unsafe` for `MemorySegment`, or deeper inlining | The compiler does leave a call in each read of memory, and the profile blames it. But 172, 174 and 176 ns are the same: the time is the cache miss behind it. |
| Looking sorted keys up in one loop | 17% of the build against 12%. Keys of a backward table are as scattered as values. |
| Three times as many sampled terms at each place | A tenth fewer requests, for a copy 0.6% larger. |
| Building from the stores' own tables | Not built. They exist only once queries have come, so never for a first copy, and a gateway would still renumber and pack every row and code the text anew with its own symbols. It would save a third of the bytes' cost. |
| Making the backward table from the forward one | Not built. It halves the rows that are read, but needs a whole table unpacked, and a helper has none. |

## No build during a load

Up to three gateways used to follow a first load with a draft copy, and rebuild it afterwards. At 10 million edges on three nodes, one run each:

| | The load takes | Its CPU time | The final copy serves after |
|---|---:|---:|---:|
| 5d7bee32 | 14.0 s | 36 s | The first query |
| Following the load | 22.5 s | 61 s | 30 s |
| **Building once it has ended** | 14.7 s | 38 s | 21 s |

So the copy comes sooner than the followed load would have ended, and following is gone. It also slowed [a small load](paced-loads.md#the-small-load).

Beyond three gateways, one with no load of its own took 3 s without a commit for the end. In a long load that happens all the time. It then began a copy, which later loads waited for, and replayed queries on the stores, which had store tables built. This was found by reading, before a large run. Gateways now tell each other while they have a load.

At 2 million edges a load is still an eighth slower than in 5d7bee32, and takes a seventh more CPU time, spread over all nodes. That was not traced.

## A first start still refuses

The copy now serves 7 s after a load of 10 million edges, which leaves 28 s for replays. [It was not enough](earlier-figures.md#losing-a-node). A profile of the first six seconds of real traffic, on the node with the gateway, says why:

| Share of its CPU time | On |
|---|---|
| 29% | Writes, of which nearly half ran in the interpreter or the first compiler's code. No replay can warm that path, since it would have to commit. |
| 25% | The compilers |
| 8% | Parsing and planning the real shapes |
| 38% | Queries, and all else |

The other nodes' first writes are as cold, and the driver took four times its later share of the same cores.

**A restarted cluster's result depends on a race.** A gateway replays until 28 s only if the ledger took over a second to answer it. In one run the ledger was quicker, and the gateway was ready after 20.6 s and 12,000 replays. That may explain why such restarts have refused between none and 10,612. It now [asks the ledger's members for their ages](first-seconds.md).
