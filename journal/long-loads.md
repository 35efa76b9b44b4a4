# Merging during a long run of loads

## The problem

Six billion edges slowed from 6.8 to under 2 million a second, and nearly filled the disks ([layouts](layouts.md#six-billion-edges-on-30-machines-of-eight-cores)). And 300 million left 60 GiB on disk, where 89dfa10 left 15.
Both have one cause. A segment was rewritten once newer ones came to an eighth of it, so 120 loads wrote each row ten times, and each state kept for [a rollback](rollback.md) pinned another version of the shard.
After three loads into each store, 100 million edges had 1.4 GB of data, and 2.1 GB under `kept/`.

## Measured

`LongLoadMeasurement`: one shard, 120 loads of 250,000 rows offered two a second, whose terms interleave, with 200 MiB for segments so that most are paged. One run each, several at once on five busy cores.

| Each step, on top of the last | CPU seconds | Of those, linking loads | Times written | Most files | Until loaded, s |
|---|---:|---:|---:|---:|---:|
| 3cd6e8a | 367 | 67 | 10.4 | 25 | 252 |
| [The faster merge](building-copies.md#the-merge) | 146 | 29 | 11.3 | 16 | 134 |
| New segments rest | 108 | 51 | 4.5 | 13 | 99 |
| Linking gallops through earlier dictionaries | 98 | 43 | 4.1 | 12 | 90 |
| That, reading by the block, and starting from the usual gap | 78 | 27 | 4.1 | 13 | 74 |
| (Not kept: galloping by the blocks' first terms) | 83 | 30 | 4.3 | 13 | 78 |

**Resting.** My first plan was a lazy policy whenever loads are coming. But a trickle of small loads would then leave readers a dozen layers for ever. So the rule goes by time: a segment rests for 10 µs a row, about forty times
what merging it costs, unless newer ones come to three times its size. Quick loads merge in tiers of four, slow ones as before. The merge that follows the last load waits 2 µs a row, so that a pause in a long load does not rewrite the shard.

A rest lasts at least two minutes. Without that, the small shards of 300 million edges still merged after each of their six loads, and the folder held 52 GB.
That first applied to serving copies and bulk deletes too, and the staleness scenario then refused 15,523 queries in the 24 s that a delete lay unmerged. Neither rests now.

**Laziness moved the cost to linking**, which I had not expected to nearly double: most new terms are in no earlier segment, and are sought in each. They come in order, so they are now found by galloping, which reads pages from front to back.
A filter of each segment's terms would spare most of the rest, for a byte a term. It was not built.

**Holding loads back.** A load of over 1 MiB waits while its shard has over 24 segments and a merge is at work.

**Kept states** now share nearly all their files, since little is rewritten between loads. After the last merge they hold about one more copy of the store. They go, the oldest first, while a process's take more than is free.
Keeping one base and every later layer would bound them in all cases, but would pin each small write's flush too.
