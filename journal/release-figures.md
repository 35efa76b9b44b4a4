# Measuring release 0.6.0

[The figures](../docs/figures.md) have the results and the method. This entry says which build gave each, and what else the runs showed. Every seed was new.

| Figures | Build |
|---|---|
| 300 million edges, paths and reasoning | db65f90e2 |
| Light queries on eight cores, the gains, and waiting panels | dceaaccd8 |
| Heavy queries | cb0b10091 |
| Restarts | 1df254649 |
| Lost nodes, surges and the three scenarios | 1df254649 |
| `measure-light` and the real drug data | [Earlier builds](earlier-figures.md) |

Release 0.5.0 is b9ae39b9, the first complete version is d3c08b7, and Virtuoso is conda-forge's build 07.20.3242. The build under test drove all of them.

After those runs, d3f865ea0 changed how large shards code their terms. Writes at the peak also became about 8 ms slower, in exchange for less CPU time; the runs on eight cores include that, and those at 300 million edges do not.

## What else the runs showed

- **Short steps are noisy.** In the ladder's first run, 0.6.0 had a p99 of 65, 17, 52, 85, 34 and 52 ms from 50,000 to 100,000 a second. So the rate for the ten minutes was fixed beforehand by a rule: the median, over the three runs, of the highest step with a p99 of at most 34. The ten minutes then had 21.8, so a higher rate might hold.
- **The ten minutes began a minute after a restart,** at the full rate. In that first minute, which was not measured, the worst second's p99 was 3.5 s.
- **The stores at 300 million edges were slower than in 0.5.0.** A repeat with over two minutes of traffic met a host that took a third of the cores, and its times are worthless. It showed that no store tables are built in that layout, and that after 40 s the replicas' compilers still took half of the replicas' CPU time. So warm-up is part of both releases' figures. The cause of the difference is not proven.
- **On eight cores the peak was still rising after a minute.** The three measurements in a row, with learning, without and with again, were 16,457, 21,988 and 25,786 a second in the first run. So a learning gain divides the mean of the runs before and after by the one between. At 300 million edges the baseline ran once, about a minute after the peak, which favours it.
- **`hostile` ran on three clusters at once,** not in turn. From the stores it peaked at 3,400 to 4,900 a second with learning, and at 880 to 1,010 without. On a copy both gave about 30,000.
- **Virtuoso's wrong answers** were 311 of 10,427, 313 of 9,855 and 284 of 9,046. They were not read this time; [earlier ones](workloads.md) were on paths.
- **The waiting panels** each read one triple of their own and one that all share. Their client was one Python process on the same cores, and its time is included. While they first connected, 536 requests got a 429.
- **The run with lost nodes** ended with two notes of problems in the driver's report. They were not printed, so they were not read. Its counts show no wrong answer.
