# The reference point

Commit d3c08b7 is tagged `first-complete`. Later versions are measured against it.

The stand-in workload, seed 7: 10 million edges in 24 stores on 72 replica processes, with writes, on 32 cores.

| | |
|---|---|
| Ten minutes at 10,000 queries/s, killing a replica, a ledger member and a planner | 5,876,346 answers, none wrong or failed; no write lost |
| Goodput | Not established. Other jobs took half of the machine for most of that run, and 2% of queries were refused. In its last 90 s, when they had ended, 90 seconds had a p99 within 40 ms. |
| Peak afterwards, and CPU of a query there | 21,342 queries/s over 5 s, at 1.01 ms |
| Learning gain | 1.00 (three rounds of 5 s, from 0.99 to 1.04) |
| Load rate | 1.3 million edges/s into three replicas, on the busy machine |
| Bytes for each edge | at most 14.8, for one copy with its dictionaries |

The gain is a miss: the stand-in should end measurably faster than its baseline. An earlier commit, a66c403, gained 1.16
to 1.25 after the same kind of run, on an overloaded machine. Only 4% of the traffic runs on learned plans, because the
baseline is within 8% of the best plans found, so most of that gain was probably key filters. Why it is gone has not been
looked into. One guess is that a wasted request costs less now that all loops use the same copy.

a66c403 was meant to be the reference, but one of its tests fails. The [figures](../docs/figures.md) compare with it.
