# Paging against groups

## The problem

Where a copy does not fit, gateways can hold different predicates and forward queries ([groups](placement.md)), or each can keep all of it on disk and only the hot part in memory. A simulation had favoured paging, at 0.04 ms a query against 0.08. **Measured, groups win, and paging is removed.**

## What was built

In cc1fece1 a copy's slabs are mapped from a file. A clock holds its resident pages to the limit: the hand drops from the page cache whatever is not mapped, and unmaps the rest. `mincore` counts them, and the disk's reads matched the major faults.
So recent reads decide what stays, by the page of 4 KiB. That is finer than by table and direction, which should favour paging.

## Figures

The stand-in at 20 million edges, a copy of 104 MB. Six gateways of one loop, which were also the replicas, on four cores of a shared machine. 1,000 queries a second, 5% writes, every answer checked and none wrong.
One cluster ran throughout, with its limit changed in place, and each figure is one window of 15 s. CPU is that of all roles, less the compilers; at so low a rate most of it is wake-ups. The p99 is that of the median second.

| Fit | Paging: CPU ms, and the clock's | Reads a query | p99 ms | Groups: CPU ms | Need no store | p99 ms |
|---|---|---:|---:|---:|---:|---:|
| 100% | 1.34 + 0.08 | 0.7, still refilling | 8 | 1.11 | 100% | 6 |
| 80% | 1.41 + 0.11 | 0.5 | 9 | 1.70, while two copies arrived | 98.6% | 12 |
| 60% | 1.45 + 0.21 | 2.5 | 23 | 1.28 | 93.3% | 8 |
| 40% | 1.68 + 0.39 | 12 | 64 | 1.60 | 64.6% | 14 |
| 20% | 3.02 + 0.96 | 37 | 7,000; under half the rate answered, and 3,510 timed out | 1.80 | 37.4% | 15 |

The groups' 100% and 60% were run again at the end, since their first windows fell into builds. The JVMs were warmer by then, so differences of 0.3 ms mean nothing. The reads and the tails are what decided.

A read took 0.1 ms, which is as quick as disks get, and it stops its whole event loop. At 60% that is 0.3 ms a query, more than a busy gateway's 0.2 ms of CPU, so a loop would lose over half of its peak. These loops had only 170 queries a second each.
Groups degrade toward the stores, whose waits block nothing. Paging also needs a disk for the whole copy, and the machines of 32 GiB have 20 GiB free for about 37 GB.

Paging was level at 80%, and might win there with under four gateways, which make only one group. That was not run. Nor was paging in which a fiber waits for its page: every read of a table would need a test for presence.

## Directions

History chooses a group's predicates, but not their directions. After some 150,000 stand-in queries at 100 million edges, 32 of 146 tables had never been read, and they took 7.7% of the tables' bytes.
A join picks its direction during the run, by its constants, so a missing one would send a running query back to the stores. **That was not built** for a fourteenth of the copy.
