# Goodput on 32 cores

The target is 120,000 stand-in queries a second at 300 million edges, for 0.15 ms of CPU each. **It is missed: 70,000 were held for 386 s, at 0.237 ms.**

Each run had a fresh virtual machine of 32 Zen 3 cores, the default layout, 5% writes and the driver beside it. Hosts differed, and each figure is one run. No answer was wrong.
Runs 1 to 6 used seed 7 and only one or two million draws, which flatters the caches. Run 7 used seed 11 and the usual six million, and run 8 seed 9173, which nothing was tuned on. Times are in ms.

| Run | Edges | What was new | Closed loop | At a rate: p50, p99 | CPU a query |
|---|---|---|---|---|---|
| 1 | 300M | | 19,700, all from the stores | 80,000 failed | 1.32 |
| 2 | 300M | Terms sampled by segment | 90,400 from 1,024 clients | 60,000: 2.3, 14 | 0.225; 0.231 |
| 3 | 100M | Eight driver loops. The host stole up to 2 cores. | 70,100 from 1,024, 4% refused | 100,000: 19% refused | 0.269; 0.253 |
| 4 | 100M | Shedding switched off | 89,000 from 512 | 85,000: 9.5, 75, later 5.8, 35. 100,000: 12, 48 | 0.22; 0.20 |
| 5 | 100M | G1 | 74,000 from 512 | 90,000: 3 to 5% refused | 0.23 |
| | | Then ZGC, with warmer replicas | 85,000 | 90,000: 2.5% refused, then 8.1, 50 with 0.2% | 0.21 |
| 6 | 100M | ZGC. The host stole 2 to 7 cores. | 43,000 | 80,000: 18% refused | 0.29 |
| 7 | 300M | Fewer recounts | 67,000 from 512 | 60,000: 4.5, 16. **70,000: 4.3, 16.** 80,000: 2% refused. 100,000: 86,000 answered | 0.252 |
| 8 | 300M | fe3c7925, with [batches](query-batches.md) | 56,000, 59,000 and 64,000 from 512, while warming up | 60,000: 7.7, 20. **70,000: 7.2, 22.** 80,000: 16, 79. 90,000: 4% refused | 0.237 |

In the hold of run 7, p99.9 was 40 and 0.009% were refused. Writes had a p50 of 48. Gateways took 0.213 ms, replicas 0.025, the ledger 0.012 and planners 0.002; the driver took 0.072 more.

In the hold of run 8, p99.9 was 47 and none of 27,020,810 was refused. Gateways took 0.199 ms, replicas 0.026, the ledger 0.010 and planners 0.002; the driver took 0.063. So CPU time fell by 6% from run 7, but goodput did not rise, and the p50 rose from 4.3 to 7.2.
Overload now builds a queue: from 100,000 to 130,000, each step of 9 s refused about 72,000 queries, and the p50 was 0.7, 1.6, 3.4 and 5.8 s. Whether they waited in the server or for one of the driver's 3,400 connections was not traced.
With `copies=off` the peak was 16,000 at 1.59 ms: 0.62 on gateways and 0.93 on replicas. That is worse than run 1's 19,700 at 1.32, which had fewer draws, and 140 s on the stores where this had 35. Release 0.3.0 was not run beside it, so it is not shown that this figure held.

## Against 0.3.0

[Figures](earlier-figures.md#release-040-against-earlier-ones) has the method, and each run of the second comparison. These are ms of CPU a query, 49d115d8's and then the build's, as medians of three runs.

| Build | Seed | `standin` | `hostile` | `hubs` | Real data | Seconds that a run's cores waited for the host |
|---|---|---|---|---|---|---|
| 99cb621c | 8849 | 0.435, 0.260 | 0.283, 0.221 | 0.519, 0.294 | 0.603, 0.336 | 2 to 21 |
| c6b34611 | 9173 | 0.542, 0.264 | 0.424, 0.190 | 0.639, 0.279 | 0.727, 0.297 | 279, 94, 119 for 49d115d8; 288, 73, 19 |

The second is under half everywhere, but mostly because 49d115d8 took 20 to 50% more than in the first, also on the real data, whose command was the same. In the first pair of runs, where the host took alike from both, the shares were 0.67, 0.63, 0.52 and 0.50.
One `hubs` query of 49d115d8 failed, for a reason that was not kept.

## What each change gained

- **A driver loop for each four cores, in huge pages.** Six were 83% busy at 90,000. Eight sent 100,000. The two were not measured apart.
- **ZGC for a gateway of over eight loops,** [since undone](gateway-collector.md). G1 paused for 15 to 22 ms about every 1.4 s, and ZGC for about 1. In run 5, loops and collector took 0.181 ms a query under G1 and 0.180 under ZGC.
  Run 7's 0.213 against run 2's 0.186 may hide a cost at the larger size; seed, draws and host differ too. The soft limit follows the loops, and the process peaks at 10 GB, where it took 7.8.
- **Recounts back off.** Every ten seconds both gateways' queries waited 40 to 200 ms. A profile by tenths of a second showed replicas counting all their stores at once, on up to eight cores with the compiling that followed.
  A store that keeps changing and proves right now pauses for up to 160 s. In the last 200 s of run 7 no second had a p99 over 28. I first blamed the ledger's tick, and objects that connections keep.
- **A build's searches run side by side.** Each is a round trip to a replica, and one segment's came in turn. That was 24 s of run 2's 64, and the sample was 15 s of run 3's 46. All of it now takes about 10 s at a low rate of queries.

## What gained nothing

At 85,000 in run 4, the p99 was 35 to 75 with no change, 29 with replicas' compilers in `SCHED_IDLE`, 33 with replicas in `SCHED_BATCH`, 25 with loops in it, 31 with short slices for the side loop and the ledger, and 63 with pinned loops.
Recounts set most of those, so none shows a gain. Sixteen loops for eleven, with a larger young generation, gave the same peak and a p99 of 27 to 40.

## The copy

At 321 million triples it takes 1,698 MB, or **5.3 bytes a triple**. The gateway's memory outside the heap grew by 1.2 times that during the build, and nothing was written before it ended.
It served **45 s** after the first of 300 queries a second, against a target of 30; for over ten of those, one or two threads wrote the largest tables. In run 2, at 4,000 a second, it took 66 s. In run 8 the first copy served at 26 s, and copies served everything from 29.
In run 1 a closed loop filled the machine, and no copy came in 140 s. That was not tried again.

## The roofline

The floor is 27 µs a query, and a gateway takes 160 to 210. Its profile is flat and mostly waits for memory: the run with its results is half, sending 14%, and no method but the copy's prefetch (8%) has over 4%.
With the driver a query takes 0.26 to 0.32 ms, so 32 full cores would give 100,000 to 120,000. But four or five always stay idle while loops wait for a core, perhaps because Linux stops looking for an idle one near 85%.
Admission then sheds: without it 100,000 were all answered, and with it refusals begin at 80,000 to 90,000. Once a loop sheds, a backlog of 10 ms keeps it shedding, and queries that wait for a snapshot seem to count. That is the next thing to try.
