# What is left of the tail on one-core machines

**The question.** On [48 one-core machines](small-machines.md) the p99 was 42.5 ms, and a snapshot's own was 21. Hosts stop a relay for about 20 ms at a time.
Does it help to send each round to a relay that owes this gateway no answer, to hedge earlier, or to give relays fewer rounds? One machine has neither those stops nor the cost of a packet there.

**The answer.** No. The tail now comes from the few gateways whose own host takes 10 to 27% of their core. Three more runs of ten minutes at 15,000 a second had a **p99 of 45.3, 45.8 and 57.9 ms, so the target of 40 is still missed.**

But for the last section, all figures are from one cluster, with 300 million edges, seed 31, TLS and 5% writes. Each of six drivers kept to a sixth of the gateways, and sent to them in turn. Times are in ms.

## Choosing relays

56a294c2 has these variants, and switches between them while the cluster runs. Each ran twice for 17 s, in turn.

| At 15,000 a second | The snapshot's p99, on the median gateway | The median driver's p99 |
|---|---|---|
| **As it was (kept)** | 24, 20 | 36, 33 |
| Pass over a relay that owes an answer | 23, 18 | 39, 28 |
| And hedge after 1.3 usual rounds and 2 ms | 20, 19 | 36, 34 |
| And relays ask four members, not three | 18, 18 | 30, 29 |
| All that, every 9 ms and not 6 | 19, 19 | 33, 40 |
| Always ask two relays, every 9 ms | 18, 20 | 31, 40 |

The fourth row looked like a gain. At 30,000 a second it was gone: the snapshot's p99 was 28 and 25, against 20 and 23 as it was. With a relay dead, at 10,500, all had 16 to 19.
Asking four members always cut a relay's own p99 from about 8 to 5, and clients never saw it. So all of it was removed.

## A core that never idles

I thought that the time which hosts take was a delay in waking an idle machine. So a loop at the kernel's idle priority kept every core awake, for three steps of 17 s.
**The p50 went from 11 to between 24 and 41,** each time. Inside the machine that loop gives way to everything, so the delay is outside: probably the host's work on the packets shares the machine's core.

That explains why a low priority had never cured background work. Whatever runs without a rest does the same harm, and in ten minutes a gateway had two such things:

| | Share of the time | Change |
|---|---|---|
| Folding writes into the copy, for up to 0.5 s in a row | 1.7% | It rests three times as long as each fold took, unless changes pile up |
| G1's marking, for 0.5 s every 20 to 30 s | 0.5% | A fixed threshold, since the adaptive one lay below the live data. It now runs every two minutes. |

The second run of ten minutes had both changes, and [fewer survivors](survivors.md). They were not timed apart, and **together they show no gain in the whole cluster's p99:**

| | Each driver's p99 | All |
|---|---|---|
| Before | 39, 43, 44, 45, 47, 54 | 45.3 |
| After | 34, 35, 36, 47, 53, 62 | 45.8, and 252 of 9 million refused |

Each of the three worse drivers had one gateway that lost 11 to 15% of its core over those minutes, and two relays lost 9 and 12%. The better three had no such gateway. So the changes stay, on weak evidence.
A balancer that sends to the gateway with the fewest requests, as the supplied files do, would pass over a stopped one. The driver does not, and I did not change it to pass.

**ZGC on half of the gateways was worse:** its drivers' p99 was 28 to 91 in four steps, with a median of 49, against 26 to 57 and 38 under G1.

## Faults again

One run of 330 s at 10,500 a second. No answer was wrong or stale, and no acknowledged write was missing. With no fault, the worst driver's p99 in a second was mostly 30 to 100, and the best's about 20.

| Fault | Each second's p99, worst driver | Queries refused or failed |
|---|---|---|
| A store's three machines paused for 2 s | 1,286, 991, 1,064, then 50, 37, 46, 32 | none |
| A gateway's power | 892, then 51, 52, 66 | none |
| A replica's power | 905, then 64, 43, 49 | none |
| The leader's power | 96 to 368 for ten seconds, then 62, 43, 38 | none |
| A predicate grown tenfold, by 6.1 million triples | Mostly 40 to 150, for 100 s | 364 refused, in four of those seconds |
| A zone cut off for 22 s, but not from its clients | The best driver in the other zones had 44 to 70 | **All of that zone's timed out after 3 s** |

The last was a bug. Each query there waited for a round to try three relays, and then the members. Now, once a round has failed so, a query waits 200 ms, until one succeeds. Those of the first few seconds still wait.

## A new cluster

**The question.** Does a cut-off zone now refuse in time, where rounds go through relays? And what is the p99 of the release's own build, on other hosts and a seed that was not tuned on?

**The answer.** It refuses, though not at once. Five queries, sent from 8 s after the cut, got 503 in 0.26 to 0.32 s, connecting included. The zone's drivers had caught up with their backlog after nine seconds, and no query of the other zones failed.

**The p99 was the worst of all four runs: 57.9 ms** over ten minutes at 15,000, with seed 43. The drivers had 34, 35, 41, 43, 63 and 105.
The last had a gateway on a processor of half the speed, which was 16% idle where most are 50%, and two whose hosts took over 10%. With equal shares for unequal machines, the slowest sets the tail. The next run should put a balancer in front.
