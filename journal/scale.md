# From one machine to many

[docs/scale.md](../docs/scale.md) has the figures and the machines.

## Relays

**Problem.** Each busy gateway ran its own snapshot rounds to a majority and got every commit record from each member that
it asked. Members bounded that by pacing, so a query's wait grew with the number of gateways. This is arithmetic,
not something seen on real machines: 18 gateways were the most that we had.

`LedgerLoad`, with 112 clients in one process, 30,000 snapshots and 1,500 commits a second, for 20 s after 50 s of warm-up.
The 32 cores were crowded by other work, so only the members' CPU says much.

| Reads | Members' cores | Relays' cores | Snapshot p50 / p99, ms | Failed | Stale | Load average |
|---|---|---|---|---|---|---|
| Direct | 2.31 | | 8.7 / 30 | 0 | 0 | 37 |
| Direct | 1.78 | | 15 / 164 | 0 | 0 | 104 |
| 7 relays, paced with everyone else | 1.76 | 1.36 | 13 / 108 | 0 | 0 | 56 |
| 7 relays, paced apart | 1.29 | 1.26 | 14 / 96 | 1,566 | 0 | 126 |

The third row was slower than direct reads, and reading the code showed a loop. A gateway that has waited 30 ms for relays goes to
the members. They counted it as one more reader and slowed the relays too, which sent more gateways to them. Relays are now
counted apart. The last row's failures, which include the warm-up, were not traced. **That relays lower latency has not been
shown**; both ways remain, under `--relays`.

A relay is a role of its own rather than a gateway's second job, because its delay is that of 16 gateways' queries. It sends only
changes. A gateway that needs a whole catalog, or whose copy is ahead of the relay's answer, does a direct round, which
already handles both.

## Loads failed on one-core replicas

The first load of 300 million edges, in 288 requests, failed after 160 s with "no reply in time" from live replicas. A voter
prepares a load's dictionaries before it answers, for up to 20 s, and the gateway waited 10 s. On 32 cores that never took
so long. On one core, shared with merges and other loads, a profile had 75% of the time there. The gateway now waits for as long
as the load's patience lasts, and that is 60 s. The next load, in 72 requests, went through; the first form was not repeated.

## ZGC left no memory for data

A deployed node had no soft heap limit. Replicas held 1.85 GB of heap on a 4 GB machine, with 0.5 GB available. With
a soft limit of half the heap, the fullest had 1.0 GB available.
