# A third try at cheaper queries and quicker writes

## The problem

After [the last try](lean-queries.md), light queries still took about as much CPU time as in 0.5.0, against a target of 0.7. Writes missed their medians of 10 ms at 750 a second and 20 at the peak.
This time the search began with all roles, and looked for any one change that is worth a tenth. **It found none.** What was built gains about 1%, and [the targets are still missed](earlier-figures.md#light-queries-against-050), but for writes with `--nodes 6`.

## Where all roles' time goes

The default local cluster on 32 EPYC cores, at the peak, a minute after the first query; seed 1, one run each, before the changes below. Threads' time is from `/proc`.

| Cores | Stand-in, 53,500 a second | `hubs`, 80,800 a second |
|---|---:|---:|
| Gateways' loops | 10.3 | 13.1 |
| Their side loops: rounds, commands, applying writes | 0.46 | 0.60 |
| The rest of the gateways | 0.7 | 0.65 |
| Replicas' compilers | 1.64 | 1.16 |
| Replicas' loops and keepers | 2.0 | 0.73 |
| Their merges and chores | 0.75 | 0.45 |
| The ledger; planners | 1.25; 0.17 | 1.28; 0.15 |

A call to a keeper costs its process 0.65 to 0.75 ms, and the stand-in makes about 2,700 a second. Nearly half of that is in the kernel, and the quick compiler's code is no slower for it than the other's. So it is taken to be wake-ups and cold caches.

## A gateway beside the floor

async-profiler with kernel stacks, one loop and 24 clients, on a machine with a load of 50 to 90. That slows everything by a tenth to a third, and few writes share a sync there. Only `hubs` had the changes below.

| µs a query | Stand-in | `hubs` | Drug data | Floor |
|---|---:|---:|---:|---:|
| Kernel: sending, reading, waking | 33 | 25 | 27 | 9 |
| HTTP, routing, admission, fibers | 40 | 29 | 25 | 3 |
| Plan choice, learning, rounds | 16 | 16 | 9 | 2 |
| Wordings, and preparing one-offs | 32 | 28 | 5 | 6 |
| Look-ups, constants | 31 | 37 | 55 | 8 |
| Joins, look-ahead, sorts, groups, filters | 43 | 42 | 79 | 6 |
| Terms, JSON, the `ETag` | 23 | 7 | 21 | 8 |
| Writes, with their syncs and applying | 50 | 39 | 1 | 6 |
| Collector, other threads | 7 | 5 | 2 | 1 |
| **All** | **276** | **227** | **225** | **49** |

Admission itself is 1 to 3 µs. **What limits it now** is the number of layers: no method of ours has 3%, and a third of the stand-in is code that runs once for a write or a new shape.

## What was built

Two builds ran as gateways of one cluster, with equal shares of the same traffic. Equal builds differ by up to 1% that way, so the first row is barely above the noise.

| Change | Gain |
|---|---|
| A wording keeps its first constants' terms and skips their checks; a pattern keeps the ids of parameters that recur; terms of later loads are spelt into the answer; and some twenty streams are gone from the ways of writes and new shapes. **These were measured only together.** | A loop's µs a query: 224.3 to 222.1 on the stand-in, and 193.1 and 195.9 to 191.3 and 192.6 on the drug data |
| The leader first calls the keepers whose marks writes wait for | See the next table |

## A write's latency

With 72 keepers and 750 writes a second, Raft takes 3.8 ms for an entry, and the keepers 4.5 to 5.2. At the peak they take 5.9 to 7.8 and 5 to 6.3. A write waits for two and a half such rounds.
The leader switched between five rules every half second, beside 15,000 queries a second. These are medians in ms at the leader, over the last 20 s. The host took many cores from the run with 72 keepers.

| Rule | 72 keepers | `--nodes 6` | Its entries a second |
|---|---:|---:|---:|
| [Lockstep](lockstep.md), as it was | 33.9 | 10.4 | 250 |
| **Those keepers first** | **30.9** | **10.1** | 251 |
| And no entry waits for the last to settle | 37.9 | 10.9 | 395 |
| And it waits for at most 5.5 ms | 39.2 | 10.6 | 277 |
| And every mark goes alone | 37.1 | 11.7 | 306 |

More rounds only make each slower, probably because all logs share one disk. With six nodes the median was 29, 15 and 10.4 in three periods of 20 s, so the commit path needs a minute to compile.

## What gained nothing

| Tried | Result |
|---|---|
| 14 loops in place of 22, so that they sleep less | 0.207 ms a query on the gateways against 0.211 |
| Gateways and other roles on cores of their own | 0.204 against 0.211, on a host that was getting quieter |
| Gateways side by side with other JVM options, against 222 µs | The parallel collector 216; full object headers 222; no unrolling 218; AVX2 219; Netty's pooled allocator 221; less inlining 230 |
| Inlining a call's most frequent receiver from 50% on | 216 against 222, and then 201 and 195 against 201 twice |
| Replicas with the pooled allocator, a young generation of 4 MiB, or an earlier quick compiler | No keeper's call was cheaper |
| Fourteen other settings of the look-ahead on `hubs`, drawn at random for each query in one process | 0.98 to 1.05 of the engine's time. Looking less reads as much more. |
| Replicas with only the quick compiler | Saves 1.5 cores in the first minutes, but they also run queries. Optimizing six times later saves 0.7 and loses 0.3. |

## Idle holders of store tables

A store gets tables only after 20 requests a second, and one of a single shard seldom does. So the stand-in on copies has no holders, and its replicas spend 0.05 of a core on their reports.
A holder that nobody asks any more is kept current for ten minutes. At 1,000 writes a second, holders took 95 to 160 ms of CPU time a second, and other replicas 60 to 110, which is too noisy to give more than a rough 30 µs a write.

## Not built

- A keeper that reads, syncs and answers on one thread would save an estimated quarter of its calls, or 3% of all. But a stalled disk would then look like a dead node.
- A thread that prepares all new shapes with warm code: an estimated 1.5%.
- A Bloom filter for the terms that writes add. Applying writes is 3 to 7 µs a query.

## Under faults

Of 3,000 new storms from seed 66300000, 2,998 passed. One found [a gateway that vouched for too little](bugs/gateway-vouches-for-less-than-it-read.md), and the other [two histories of which neither can be chosen](bugs/neither-history-can-be-chosen.md). The ten bugs that are planted in the ledger and the writer were caught.
