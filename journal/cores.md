# Sharing 32 cores among 80 processes

## The problem

At its peak a local cluster left a fifth of the machine idle while 50 threads were ready to run. A gateway's loop computed
for 62% of the time and waited for a core for another 26%. This kernel packs waking threads onto busy cores. So I expected
a quarter more throughput from placing threads better, or from spreading a busy shard over its copies sooner.

## What was tried

One cluster with 300 million edges (stand-in, seed 7, 72 replica processes, writes at 5%) on a quiet 32-core machine. The settings
took turns every 4 s, for three rounds. Threads were pinned from outside. The rests are in commit da92b54; the run
used a form of them that could be switched. CPU is that of gateways, replicas and the ledger.

| | 400 clients: queries/s in the three rounds | At 17,000/s: CPU of a query, ms | p50 and p99 there, ms |
|---|---|---|---|
| As it is | 19,400, 19,600, 21,700 | 1.21 | 4.7, 19 |
| A loop turns to another copy after 2 waiting requests, not 8 | 18,700, 18,800, 19,600 | 1.25 | 4.8, 20 |
| A core for each gateway loop | 20,500, 21,900, 21,400 | 1.18 | 4.2, 20 |
| That, and each busy replica loop pinned to one of the rest | 19,100, 22,400, 21,600 | 1.08 | 4.8, 19 |
| Replicas' loops rest until a turn has lasted 0.3 ms | | 1.24 | 5.5, 21 |
| Gateways' loops do | | 1.21 | 5.8, 21 |
| Both, with 0.4 ms in the closed loop and 0.5 ms at the fixed rate | 19,900, 20,900, 20,500 | 1.13 | 8.7, 26 |
| At least 0.8 ms between snapshot rounds | 19,900, 21,700, 21,600 | | |

A third gateway, for 21 loops, gave 15,300, 16,500 and 16,900, but it ran first, on colder code.

## Why nothing was kept

The first two rounds suggest 10% for several settings, and the third shows none: the cluster was still being compiled,
five minutes into its traffic. With the driver and the kernel's own threads the machine is nearly full at 22,000 a second,
and the idle fifth is not there to be had.

- Pinning saves a tenth of the CPU below the peak, presumably in warmer caches. It needs to know the busy shards, and two
  clusters on one machine would pin to the same cores. It does not raise the peak.
- Rests do gather messages, but a full machine gathers them anyway: a busy replica already wakes only 1,000 times a second.
- Spreading sooner only keeps more copies' caches cold.

## Where the time goes instead

At 100 million edges a query reads 260 index entries, sends 117 keys, gets 226 cells back, and makes 6.9 requests in 3.2 rounds.
That is little data, so a better join, such as a multiway intersection, has little to save. The profiles are flat. In a gateway,
system calls take a quarter, the collector 6%, and parsing and planning the 3% of one-off shapes about 5%; no method of ours has 4%. A replica
spends about a third in its segments, mostly waiting for memory, and a sixth in system calls. What is left is a fixed price for
each request, paid on cold caches. 30,000 queries a second would need a third fewer requests, or processes that each hold several stores.

One thing did stand out. A load in slices leaves its last slice as a second segment, too small for the merge policy
(a nineteenth of the shard, there) and too large for the processor's cache. `Link.ordinal` was 7% of the replicas' time. A shard now merges once more,
20 s after its last load. Using that stricter ratio at all times would have small writes rewrite the shard sixteen times as often.
