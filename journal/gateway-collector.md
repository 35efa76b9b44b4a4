# A large gateway's collector

**Problem.** In a local cluster, a gateway of over eight loops ran on ZGC, because G1's pauses of 15 to 22 ms [seemed to set the p99](goodput.md). A profile on two cores then showed that ZGC costs 12 to 19% more CPU time.

**Measured** on a machine of 32 cores that ran nothing else, with the default local cluster, 10 million edges of the stand-in and 5% writes. The two collectors alternated, three runs each, with nothing else changed. CPU time counts all roles, and comes from a first series with seed 7311. The other rows come from a second, with seed 7312, in which no answer was wrong or refused.

| | ZGC | G1 |
|---|---|---|
| CPU ms a query, from 384 clients | 0.336, 0.315, 0.345 | 0.304, 0.314, 0.307 |
| CPU ms a query, at 45,000 a second | 0.341, 0.342, 0.346 | 0.321, 0.337, 0.323 |
| Peak, thousands a second | 53.3, 55.8, 55.6 | 55.5, 56.4, 60.4 |
| Its p99, ms | 22.4, 18.4, 17.4 | 19.5, 18.9, 17.9 |
| The p99 at 45,000 a second | 15.9, 24.1, 18.8 | 17.5, 15.1, 15.0 |

**Decided.** Every gateway runs on G1, unless its process is also a ledger member or a relay. By the medians that saves 6 to 9% of the CPU time, and the p99 is no worse. It also leaves one rule where there were two.

The steps lasted 12 to 15 s. The ten-minute run at 300 million edges, where ZGC was first chosen, has not been repeated.
