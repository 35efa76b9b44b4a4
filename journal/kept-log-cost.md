# What the kept log costs at the peak

*Superseded for the cost of a write by [waking fewer nodes for a write](write-wake-ups.md).*

With [the kept log](kept-log.md), every keeper syncs every entry. The aim was a peak and a p99 no worse than those of 71a98886, which has the old ledger.
**With six processes the peak is level, in two noisy pairs. With a process for each replica the aim is missed:** the peak is 1 to 9% lower, and its p99 up to 3 ms higher. Writes are slower in both.

## Method

One machine of 32 cores, the two commits in turn, 24 stores, and one write for each 20 queries. No run had a wrong, failed or refused answer in the comparisons B to D.

```sh
D=$(mktemp -d); W="--edges 2M --seed 4101"; H=./hindsight
$H cluster up --dir $D/c $($H bench stores)   # or with --nodes 6
$H cluster status --dir $D/c --json >$D/s
$H bench load --status $D/s $W
$H bench run --status $D/s $W --draws 50000 --warmup 35s --duration 15s
$H cluster down --dir $D/c
```

The host has other tenants, and one commit gave from 14,000 to 51,000 queries a second. Compare only the runs of one letter, pair by pair. Threads' CPU time is from `/proc`.

## A process for each replica: 72 keepers

| | Build | Thousand queries a second | Their p99, ms | Writes' p50, ms | Writes' p99, ms | Replicas' cores | Ledger's cores |
|---|---|---|---|---|---|---|---|
| A | 71a98886 | 42.5, 50.0, 50.8 | 24, 18, 17 | 37 | 61 | 4.4 | 0.85 |
| A | f7650206: option 1 | 42.2, 45.2, 46.0 | 30, 25, 23 | 66 | 410 to 670 | 5.6 to 6.0 | 1.2 |
| B | 71a98886, on a starved host | 14.3 | 59 | 76 | 161 | 3.8 | 1.0 |
| B | Options 1 to 3, less starved | 23.1 | 42 | 92 | 158 | 4.9 | 1.1 |
| C | 71a98886 | 33.8, 49.1, 51.4 | 27.1, 18.6, 16.8 | 45, 37, 37 | 78, 62, 62 | 4.3 to 4.5 | 0.8 to 0.9 |
| C | Options 1 to 5 | 33.8, 46.6, 49.0 | 28.0, 18.6, 17.0 | 77, 65, 65 | 140, 98, 104 | 5.0 to 5.1 | 1.2 |
| D | 71a98886 | 41.1, 46.5, 51.2 | 25.1, 18.6, 16.9 | 40, 38, 37 | 72, 65, 61 | 4.5 to 4.7 | 0.8 to 1.0 |
| D | **Options 1 to 3, which were kept** | 40.6, 44.9, 46.8 | 24.5, 21.4, 20.1 | 61, 61, 60 | 101, 97, 97 | 5.6 to 5.7 | 1.2 |

## Six processes

These are of comparison B. The machine's cores waited for the host for 460 to 620 s in each run, so they do not show the real peak.

| Build | Thousand queries a second | Their p99, ms | Writes' p50, ms | Writes' p99, ms | The server's ms a query |
|---|---|---|---|---|---|
| 71a98886 | 23.8, 29.0 | 30.2, 25.1 | 50, 46 | 89, 79 | 0.444, 0.410 |
| Options 1 to 3 | 24.3, 30.0 | 32.5, 26.4 | 60, 51 | 115, 91 | 0.464, 0.423 |

## Options

1. **A wider tick, for which marks do not wait. Kept.** 22d69468 had a tick of 20 ms, and its replicas used 6.9 cores. At 36 ms they use 5.6 to 6.0.
2. **Spread out the keepers' new images. Kept.** All logs reached 32 MiB with the same entry, so all 72 keepers copied an image at once, and a third of them asked the leader, which takes no entry while it makes one.
   Now each keeper has its own limit, from half to one and a half times that, and asks a follower. By the end of D's runs, 57, 69 and 72 keepers had taken a new image, so the work has not just moved past the measurement.
3. **Space a sender's bunches. Kept.** Its four left within 4 ms, and later writes waited for a whole commit. Now 16 may be open, and each widens the gap by 1 ms.
   Alone, in virtual time with commits of 60 ms, the slowest write went from 122 ms to 80 or less. On a real cluster 2 and 3 were measured only together: the writes' p99 fell from over 400 ms to about 100.
4. **Send each store's third keeper its entries only every 200 ms,** and at once if another is 25 ms late. **Not kept, though it gains.** Replicas used 0.65 cores less, and the queries' p99 was level with the old ledger's (C against D). The peak was still up to 5% lower.
   It leaves an acknowledged write on two of its store's three disks for longer, and has not been through the fault tests on real processes. [A later form of it](write-wake-ups.md) was kept.
5. **Gather audit lines for 10 ms. Not kept.** The audit threads used 0.07 cores where they had used 0.08. Every write waits for its line, and with 4 and 5 the median write was 4 ms slower.

Not tried: sending lazily to stores that an entry does not touch, and trimming the leader's and the keepers' work for each message.

## Where the time goes, and the roofline

In cores, from the last pair of D:

| Threads | 71a98886 | Now |
|---|---|---|
| Gateways' event loops | 13.6 | 12.8 |
| Replicas' event loops | 1.8 | 1.7 |
| Replicas' C2 compilers | 1.9 | 1.9 |
| Replicas' staging logs | 0.68 | under 0.06 |
| Keepers | none | 1.42 |
| The ledger's event loops | 0.34 | 0.58 |

72 keepers at 28 entries a second make 2,000 syncs a second, so each costs 0.7 ms of CPU, images included, of which 0.25 ms is in the kernel.
The kernel's share, 0.5 cores, is the floor at this tick, or 0.35 if only majorities are sent each entry. The whole server uses 21 cores, so perfect keepers would save 4 to 5% of it.
A write waits 18 ms for its tick on average, which is most of the 23 ms by which its median has grown.

## Wrong guesses

- The gateway's lane of writes was suspected of the writes' p99. It is unchanged, and most of that p99 has gone.
- The compilers of 72 small processes cost nearly two cores, but did so before too.
- Gateways seemed to cost 5% more for each query. In six pairs it is 1 to 5%, which includes all else that changed between the commits. Its cause was not found.

## The trials that were turned down

7bcbc11d feeds each store's third keeper lazily, and 0f2110c6 delays the audit's sync. The first saves 0.7 cores, but leaves an acknowledged write on two of three disks for 200 ms, and had no fault test on real processes.
