# Where 32 cores' time goes

The targets are 120,000 queries a second at 0.15 ms of CPU each, a panel at 1 ms, and writes with a p50 of 12 ms and a p99 of 40.
**Only the last is met, barely, in one run of 30 s.** Two causes were found and mended; neither moves the headline figure.

Three fresh virtual machines of 32 EPYC cores each ran default local clusters with the driver. Each figure is one run, and no answer was wrong. Threads' time is from `/proc`, and stacks from async-profiler. Times are in ms.

## By role and thread

The stand-in with writes at 5%, in its second or third minute.

| Cores | 50M edges, seed 5501, 60,000 a second | The same with change 1, on another host | 300M, seed 9173, 70,000, both changes |
|---|---:|---:|---:|
| Gateways' loops | 11.4 | 10.5 | 13.3 |
| Gateways' threads for sorts | 2.6 | 0.06 | under 0.05 |
| The rest of the gateways | 1.1 | 1.0 | 0.9 |
| Replicas' compilers | 1.3 | 1.3 | 0.9 |
| Replicas' loops and keepers | 1.05 | 1.1 | 1.05 |
| Replicas' merges, change files, scrubs and timers | 0.55 | 0.6 | 0.55 |
| The ledger; planners | 0.9; 0.1 | 1.0; 0.1 | 0.8; 0.1 |
| **CPU time a query** | **0.327** | **0.262** | **0.249** |
| p50, p99 | 8.8, 59 | 6.4, 23 | 7.7, 22 |

The first two were profiled for half of their 30 s. The last ran for 98 s. Its gateways took 0.199, exactly as in [the run of 386 s](goodput.md), whose total of 0.237 had warmer replicas.
The second cluster also answered 85,000 a second for 12 s, at 0.230 and a p99 of 64.

## 1. A search for first rows that could not pay

[That search](analyses.md#an-index-by-value) sized the plain plan by its smallest pattern. A plan that begins with five rows of `VALUES`, a path or a union so looked like a scan of millions.
Two such shapes, 0.2% of the queries, took about 50 ms each and a fifth of a gateway. Now a start that is no pattern counts with the rows that the optimizer expects of it.
A round that would exceed the budget is also no longer sorted first; that was not measured apart.

It depends on the shapes that a seed draws: the headline's gained nothing. With the change, the search is under 0.2% of a profile for seeds 5501, 7, 11, 29 and 8849.

## 2. The tick

A panel cost 1.8 because of the 126 report edits a second beside it. So few writes seldom shared an entry, so the [tick](tick-by-load.md) stayed near zero, and **126 writes a second took more cores than 876**.
One cluster changed its settings between runs of `bench writes` of 6 s each. The first rows of a rate are colder.

| Writes a second | Tick | p50, p99 | Cores |
|---|---|---|---:|
| 126 | 3 for each write, up to 36, as before | 13, 32 | 3.8 |
| | 9 for each write, up to 18 | 12, 29 | 3.2 |
| | **At least 18 while writes share entries** | 18, 31 | 1.7 |
| | At least 36 | 26, 46 | 1.3 |
| 876 | 36, as before | 33, 53 | 2.2 |
| | **18** | 21, 35 | 2.8 |
| | 18, and a quarter of the gap between bunches | 20, 32 | 2.7 |
| | 8, likewise | 15, 33 | 4.5 |
| 6,000 | 36, as before | 45, 122; 44, 73 on another host | 6.0 |
| | 18, and a quarter of the gap | 28, 43 | 6.4 |
| | 8, likewise | 24, 191 | 7.8 |

So while writes share entries, the tick is now at least 0.25 for each keeper, and on idle cores at most that or 16. Busy cores widen it to 40 as before, and a lone writer never waits.
The price is 5 more for the median of a trickle, and about half a core, on a machine that has it spare, for a flood. The gap stays, since relays use it too and were not measured.

| Dashboards at 100M, seed 9173 | Before, on another host | Now |
|---|---|---|
| Writes' p50 and p99, beside 15,000 queries and 900 viewers | 36, 56, over 120 s | 24, **39**, over 30 s |
| Panels' p99; queries' | 9.5; 7.1 | 10.5; 7.3 |
| CPU time of a panel, with no queries beside it | 1.8 | **1.29** |
| Of that, on gateways | 0.60 | 0.58 |

## The roofline

**A write,** at 876 a second and the new tick, waits on average 1.9 for its bunch, 8.8 for the tick, 2.3 for Raft, 2.9 for the keepers, 2.3 for Raft's mark, 0.4 for the announcement and 1.0 for its audit line.
A sync alone took 0.15 on one of these machines, so the four in a row need 0.6, and the rest is wake-ups and cold code. With no tick at all the sum is 11, so 12 needs a leaner Raft than Ratis.
At 6,000 a second a write costs about 1.0 of CPU against the target of 0.4; a fifth of that is the replicas' compilers.

**A query** takes 0.19 on a gateway's loop, against a floor of 0.027, so even free writes would not reach 0.15. Sending is 14% of a gateway, waiting for and reading sockets 10%, and the copy's prefetch 4%. No other method has much over 3%.

## `copies=off` has not fallen

At 10M edges and seed 5501, from 512 clients: queries a second, and the CPU time of each.

| Host | Seconds of load before | 49d115d8 | 88fff6bd | e516b3ce; on the second host with change 1 |
|---|---|---|---|---|
| First | 20 | 13,500, 1.80 | 15,600, 1.64 | 15,100, 1.69 |
| | 57 | 20,200, 1.15 | 24,800, 1.00 | 22,700, 1.07 |
| Second | 60 | | 17,000, 1.31 | 22,900, 1.05 |
| | 87 | | | 24,700, 0.98 |

The 72 replicas need over a minute to compile, and the peak grows by half meanwhile. That can explain [16,000 after 20 s against 19,700 in a run of 140](goodput.md); it was not repeated at 300M.
The build is 12% above 49d115d8 both times. Against 88fff6bd the two hosts disagree. Without patient rounds, the runs before and after the last gave 23,900 and 26,100, so those cost nothing that shows.

## Wrong guesses

- That timers, change files or their scrub took the three cores. An idle cluster's 72 replicas take 0.2 cores besides their compilers, and their shards' chores 0.13 under load.
- That the search for first rows was dear because it ranked all objects that writes had added.
