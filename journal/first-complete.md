# The reference point

Commit d3c08b7 is tagged `first-complete`. Later versions are [measured against it](../docs/figures.md).

The stand-in workload: 10 million edges in 24 stores on 72 replica processes, with writes, on 32 cores.

| | |
|---|---|
| Goodput, seed 11 | 14,300 queries/s held for 10 minutes: 8,577,932 answers, none wrong, refused or failed; p50 4.0 ms, p99 36 ms. 16,868 held for 5 s. |
| CPU of a query in that run | 1.21 ms |
| Ten minutes at 10,000 queries/s, killing a replica, a ledger member and a planner; seed 7 | 5,876,346 answers, none wrong or failed; no write lost |
| Learning gain, seed 7 | 1.00 (0.99 to 1.04), 0.96 (0.94 to 1.12) on a second cluster, and 1.08 on a third that was still warming up |
| Load rate | 1.4 million edges/s into three replicas |
| Bytes for each edge | at most 14.8, for one copy with its dictionaries |

## It did not gain from learning on the stand-in

The reference was meant to end measurably faster than its baseline, and does not. The baseline's join orders were within 8%
of the best, so only 4% of the traffic ran on learned plans. An earlier commit had gained 1.16 to 1.25 on an overloaded
machine, which was probably key filters at a time when a wasted request cost more.

The gain came later, and not from join orders: many requests went to stores that only repeated another's triples, and
[a proof](source-selection.md) now leaves those out. The tag was not moved, because a reference that follows the code measures nothing.

## The first search for goodput was wrong

It warmed up for 30 s at 1,000 queries/s, failed its first step while 80 JVMs were still compiling, and so searched below
1,000. The search now warms up in a closed loop.
