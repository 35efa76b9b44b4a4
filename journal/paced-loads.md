# Loads at the replicas' pace

## The problem

At [6 billion edges](where-the-time-goes.md), 128 loads at once [got 503](bugs/loads-outrun-their-replicas.md), and replicas wrote 2 TB to keep 0.4. And a small load had become [a fifth slower](cost-of-later-fixes.md) than in 5d7bee32.

## Waiting instead of failing

| Option | |
|---|---|
| Outwait any late voter for a load's whole timeout | Turned down. A full disk or a fence looks the same to a gateway, and would hold a load for 30 minutes. |
| Stage on all voters | Turned down. Every load would pay for the slowest, and a paused one would stop them all. |
| **The voter decides** | It takes a load while it is late, if it is at work on an earlier commit or a copy, and answers once it has caught up. One that is late and idle refuses as before. |
| **A load waits for what came before it began** | Each voter that serves is probed until it has applied that. So none is further behind than the loads that run side by side, and one that keeps up costs a round trip. |

A voter that applies nothing for a minute is no longer waited for, until it moves. A load's patience does not count the time in which voters worked, and is renewed when they have staged it and only the ledger finds it late or old.
The messages are those of 0.5.0.

## Rewriting less

[A segment's rest](long-loads.md) ended after two minutes, so in a load of a quarter of an hour most rows were merged at the readers' ratio of eight. Now the rest begins anew whenever loads have grown the shard by an eighth within ten minutes, which no trickle can keep up. The merge after the last load also waits while files are still arriving.

By a model of the policy: how often a row is written, with its upload and the last merge, and the most segments.

| Loads | Before | Rests renewed | **And tiers of six** | Of eight | Of twelve |
|---|---|---|---|---|---|
| 128 of 470,000 rows, 7 s apart | 5.3; 8 | 4.5; 10 | **3.7; 12** | 3.9; 15 | 2.9; 20 |
| 128 of 100,000, 7 s apart | 7.3; 7 | 4.5; 10 | **3.7; 12** | 3.9; 15 | 2.9; 20 |
| 120 of 750,000, 30 s apart | 7.6; 5 | 6.1; 7 | **5.1; 9** | 5.0; 10 | 5.0; 12 |
| 30 of 2 million, 30 s apart | 4.3; 5 | 3.3; 6 | **3.0; 9** | 2.8; 9 | 2.8; 12 |

The first row is like the large run, and the model gives its factor of five. Wider tiers save little more, and each load is linked to every segment. Merging only once, which gives 2, would leave hundreds.

## Giving way

[Low priorities were tried before](prepared-loads.md#giving-way-to-queries-tried-and-not-kept), and stopped whole processes. A large merge now compares its CPU time with the clock every 10 ms. If it was kept waiting, it sleeps four times as long, but at most twice as long as it worked. So it needs no count of queries, gives way to other processes too, and takes at most three times as long. It does not rest while a load or a split waits for it. What that gains queries was not measured.

## The small load

`bench load --edges 2M` on `--nodes 6`, with four cores. Figures are CPU seconds, of about 25 in 5d7bee32's profile.

| Cause | Cost | Cure |
|---|---:|---|
| Each replica looked up 2,000 quads, in cold code, to learn whether the load was a bulk write | 3.2 | A file that outnumbers the shard says so by itself |
| Quads were encrypted into a scratch file and read back | 0.9 | A 64th of the heap, up to 128 MiB, holds them instead |
| The JVM uses AES instructions only after 5,000 to 30,000 calls | 0.7 | A process takes its first 60,000 steps a block at a time |
| The statistics' heaps of objects; checking UTF-8 and counting lines by the byte | 0.4; 0.6 | Arrays; a word at a time. These were as slow in 5d7bee32. |

| Seconds, alternating | 5d7bee32 | Before | Now |
|---|---|---|---|
| 2 million edges on four cores | 5.0, 5.2, 5.3 | 6.7, 7.1, 7.2 | |
| Those cores, while they were busier | 6.3, 6.0 | | 5.9, 7.3 |
| 2 million on 32 cores | 1.6, 1.8, 1.7, 1.5 | | 2.1, 2.0, 2.1, 2.2 |
| 30 million on 32 cores | 7.7, 7.8 | | 7.8, 9.5 |

The CPU time is now that of 5d7bee32. **With cores to spare, a new cluster's first load still takes 0.4 s longer.** Starting the cipher is 0.1 of that, and the rest was not traced.

**A wrong guess:** that further syncs were the cost. And once the scratch file was gone, the cipher's slow start only moved to the segments.
