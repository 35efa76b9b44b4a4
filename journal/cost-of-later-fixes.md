# What the fixes after 0.4.0 cost

Each [bug's file](bugs/README.md) names what its own fix costs. This entry has the measurements of all together, against 5d7bee32.

## The main path

A series is three alternating runs on an otherwise idle virtual machine of 32 cores. It uses `cluster up --nodes 6`, `bench load`, and `bench run --edges 2M --seed 8387 --draws 100000 --connections 256 --warmup 25s --duration 8s`. No request was refused, failed or wrong.

| Commit | Peak | Its p99, ms | CPU time for a query, ms | Writes' p50, ms | Load, million triples a second |
|---|---|---|---|---|---|
| 5d7bee32 | 53,500, 52,700, 57,000 | 14, 16, 12 | 0.276, 0.262, 0.257 | 46, 43, 46 | 1.15, 1.35, 1.33 |
| f10416bf | 52,300, 56,700, 57,000 | 13, 12, 12 | 0.283, 0.265, 0.260 | 50, 46, 46 | 1.02, 1.06, 1.17 |
| 5d7bee32 again | 48,500, 55,600, 57,500 | 15, 13, 12 | 0.313, 0.265, 0.258 | 56, 47, 44 | 1.04, 1.41, 1.30 |
| 50fe0eb5 | 48,400, 56,100, 55,100 | 15, 13, 12 | 0.296, 0.268, 0.273 | 51, 46, 47 | 1.08, 1.11, 1.04 |
| 5d7bee32, a third time | 45,900, 53,100, 53,100 | 17, 13, 13 | 0.326, 0.286, 0.282 | 57, 47, 47 | 1.08, 1.30, 1.27 |
| With the read lease and the views' guard | 53,100, 54,300, 53,500 | 13, 13, 13 | 0.282, 0.280, 0.288 | 49, 48, 48 | 1.11, 1.04, 1.00 |
| 5d7bee32, a fourth time | 50,000, 53,500, 58,500 | 17, 13, 12 | 0.292, 0.281, 0.256 | 55, 45, 44 | 1.19, 1.27, 1.32 |
| 81c9357d, with encrypted scratch and gateways' synced marks | 45,200, 53,900, 53,700 | 18, 13, 13 | 0.310, 0.278, 0.282 | 55, 48, 48 | 1.04, 1.05, 1.06 |
| 5d7bee32, a fifth time | 42,900, 51,200, 57,500 | 16, 13, 12 | 0.326, 0.283, 0.254 | 54, 47, 44 | 1.08, 1.24, 1.25 |
| 823b205d, near the last fix | 44,700, 50,000, 50,400 | 16, 13, 14 | 0.334, 0.295, 0.291 | 57, 50, 50 | 1.02, 1.00, 1.04 |
| 5d7bee32, `--workload dashboards --cache` | 41,800, 43,200, 39,900 | 19, 16, 18 | 0.436, 0.442, 0.501 | 51, 51, 53 | 1.16, 1.33, 1.35 |
| The same with the guard | 42,100, 37,400, 44,600 | 17, 23, 17 | 0.445, 0.513, 0.412 | 54, 52, 52 | 1.06, 1.19, 1.13 |

Queries and small writes are within the release's range, but for 81c9357d's first run, whose p99.9 was also 167 ms against at most 47. In the last series a query took 2 to 15% more CPU time than in the release's run before it. **The load, which lasts two seconds, is a fifth slower.** That was not traced. Loads now sync more files, and replicas compare each with their data.

## The drug data, and overload

The same machine and layout, with the 14 real stores and their 30 shapes. `bench run --shapes` sends no writes. Each run finds the peak and then offers 100,000 queries a second; nothing failed or was wrong.

| Commit | Load, s | Peak | Answered of 100,000 | Refusals' p99, ms |
|---|---|---|---|---|
| 5d7bee32 | 3.7, 4.0, 2.8 | 64,200, 64,900, 59,400 | 76,100, 82,800, 57,300 | 20, 15, 31 |
| 50c6e947 | 3.8, 3.3, 3.5 | 61,600, 65,300, 71,000 | 75,200, 80,100, 84,100 | 15, 8, 13 |

## A surge with writes

Three nodes on eight cores, and `bench surge --edges 2M --seed 8387 --draws 100000 --warmup 20s --times 2,5` on the other 24. The release's first run passed the benchmark's time limit, and gave no figures. No query failed.

| Commit | Peak | Served at twice the peak | At five times | With clients that retry at once |
|---|---|---|---|---|
| 5d7bee32 | 26,500, 27,900 | 27,700, 26,400 | 12,600, 12,800 | 13,800, 15,000 |
| 2486fca9 | 22,900, 27,100, 27,800 | 20,600, 16,400, 18,900 | 9,100, 9,100, 9,700 | 9,200, 9,200, 9,400 |

**About 30% fewer queries are served.** The likely cause is that [writes are no longer refused with them](bugs/own-queries-get-writes-refused.md). That was not isolated.

## Not measured

- Each write waits for one more round trip and sync at its own stores' keepers. At this rate, batching may hide that.
- A ledger member holds up to 35 MB more, for expired keys, and a gateway up to 16 MiB more. A commit with a token is 40 to 180 bytes longer.
- Each keeper reads back up to 4 MiB of its log a second. Each `backup` reads its newest chain whole.
- `drain` and `remove-node` wait for history to be handed over. A standby answers 503 while it is refilled.
- A forced start is refused, and a cold start waits, in more cases.
- A local cluster needs no [read lease](read-lease.md), so these runs do not show its messages. On real machines it adds 11 s to a cold start.
- With ten or more gateways, each tries more plans itself.

## Single runs on busy cores

- A load that deletes 600,000 triples with no graph took 16 s, against 3 s, since it now looks up their graphs.
- `SERVICE` joins of 400 literal keys took 3 to 16 times as long at Virtuoso.
