# Runs of 0.1.0 on separate machines

*Superseded by the runs with serving copies in [layouts](layouts.md), [48 machines of one core](small-machines.md) and [six billion edges](six-billion.md).*

These predate serving copies, so the advice on sizes holds only for a cluster without them. [Scale](scale.md) has the decisions that they led to.

All ran with mutual TLS between nodes and TLS and a token for clients.
No answer was wrong or stale in any run.

| Goal | Result |
|---|---|
| A goodput of 60,000 queries a second on 240 one-core machines, with 300 million edges | **Missed.** The peak is 26,400, and no rate had the p99 of 40 ms that goodput allows. 120 machines, on later code, held 3,000 within it for 4 minutes. |
| Three times that on 1,000 machines, ready in 2 minutes | **Missed.** 984 were ready in 111 s, but their ledger failed under load. The design has changed since, and 984 have not been tried again. |
| 6 billion edges on 240, loaded in 30 minutes | Met, in 22. Three replicas were killed for lack of memory. |
| Then 15,000 a second at a p99 of 40 ms | **Missed.** At most 4,600, and a p99 of 90 ms at 1,000. |

## The machines

Virtual machines with one AMD EPYC core and 4 GB each, in three zones. Their network is tunnelled through a
program that uses that same core, and a round trip takes 1 to 2 ms. Processors vary between machines by up to a factor
of two. Drivers ran on further machines of eight cores.

The workload is the [stand-in](../docs/guides/benchmarks.md), seed 7, with writes at 5%, `cache=off`, a timeout of 3 s and every answer checked. It drew 12,000 recurring queries, not the
default 200,000, which favours processor and page caches. The clusters had [cells](../docs/guides/deployment.md#cells), so unlike in [the other figures](../docs/figures.md) a process held
several stores. Each figure is one run of 15 to 30 s unless it says otherwise.

## The curve

300 million edges in 29 shards, after `rebalance` added three copies to each cell, and 3 to 7 minutes of traffic.

| | 48 machines | 120 | 240 |
|---|---|---|---|
| Commit | 32d81db | 0f2222e | 805131b |
| Gateways, replica nodes, ledger members, relays, planners | 21, 21, 3, 2, 1 | 57, 54, 5, 3, 1 | 117, 108, 5, 7, 3 |
| Cells | 3 | 6 | 12 |
| Connections | 1,260 | 4,560 | 7,020 |
| Loaded in, s | 156 | 74 | 91 |
| Peak, queries a second | 6,000, and still rising | 19,100 | 26,400 |
| Highest rate tried with a p99 within 40 ms | none | 3,000 | none |
| Gateways' CPU at the peak: least, median, most | 82, 95, 98% | 53, 85, 96% | 59, 89, 96% |
| Replicas' | 52, 74, 92% | 30, 76, 95% | 47, 84, 99% |
| Ledger members' | 55, 56, 68% | 35, 42, 55% | 64, 65, 79% |
| Relays' | 53, 57% | 84, 84, 86% | 44, 55, 67% |

A machine adds 110 to 160 queries a second to the peak. The 120 ran on another day and peaked at 13,000 on 32d81db, so the columns do not separate code from hardware.
Six of their replica nodes were outside the cells and held only the store that thrash pauses.

CPU is the whole machine's. On 240, Hindsight's process had about 30% of a busy gateway's core. The host stole 20%, and the tunnel and the kernel took 40%.
The 120 were ready 15 s after their processes started, and the 240 after 32 s.

| Machines | Offered | p50, ms | p99, ms | Failed or refused |
|---|---|---|---|---|
| 48 | 400 | 13 | 41 | 0 |
| 48 | 1,200 | 14 | 48 | 0 |
| 48 | 2,400 | 16 | 82 | 0 |
| 120 | 1,000 | 9 | 25 | 0 |
| 120 | 3,000, for 4 minutes | 10 | 33 | 0 |
| 120 | 6,000 | 13 | 51 | 0 |
| 240 | 500 | 13 | 44 | 0 |
| 240 | 3,000 | 12 | 58 | 0 |
| 240 | 6,000 | 14 | 65 | 0 |
| 240 | 10,000 | 17 | 91 | 0 |
| 240 | 15,000, for 10 minutes | 28 | 270 | 12 of 9 million |

## Faults under load

The goal is under 0.1% failed at 30,000 a second on 240 machines, and a p99 under 40 ms within 10 s. That rate is above the peak. At the rates below, the p99 is over 40 ms without a fault.
The driver sent a query again after 1 s of silence (`--resend-after 1s`).

| Fault | Machines, rate, commit | Queries that failed or were refused | p99 back near its usual | Writes that failed or were refused |
|---|---|---|---|---|
| The ledger's leader paused for 8 s | 120, 6,000, 0f2222e | none | it did not rise | none; p99.9 was 0.94 s |
| Six machines cut off at once: three gateways, two replicas and a relay | the same | none | after 2 s | 0.05% |
| A zone with the leader cut off for 17 s, from the drivers too | the same | none | after 4 s, and 3 s after it came back | 0.25% |
| The leader paused for 8 s | 240, 15,000, 805131b | 2.4%, all refused | as the pause ended | 9.7% |
| 12 nodes killed: five gateways, six replicas and a relay | the same | 0.19%, all refused | after 5 s | 0.15% |

The 240 predate [the change to elections](ledger-leader.md), and their writes stalled for most of the leader's pause. When a zone of theirs came back just as 15,000 a second began,
a quarter of the queries were refused for 4 s. The last row is from two of three drivers, and its audit of acknowledged writes was not finished. The other audits found none lost.

### Scenarios

None was run at its goal of 15,000 a second on current code.

| [Scenario](../docs/guides/benchmarks.md#scenarios) | Run | Result |
|---|---|---|
| Thrash | 120 machines, 0f2222e, 6,000 a second | No query went unanswered and no lease lapsed. 4 plans were adopted, against 7 in the calm stretch. The slow store's queries recovered in 6 s. **Missed:** p99 was within 40 ms only 12 s after the last pause, not 3; it was 45 ms before the first. |
| Contention | the same | All 278,437 samples were logged, and no query failed; p99 was 51 ms. Recording took 1.4% of the processes' CPU time. |
| Staleness | 72 machines, 32d81db, 10 million hostile edges, 2,000 a second | Regret was 1.01 and 1.00 a minute after the load and the delete. **Missed:** p99 was 1.7 s and 0.29 s from 5 s after each, and 6 queries timed out. |

`bench thrash` signals only local processes, so here each machine paused its own by the clock. Its tracing of each change of plan to a cause gave no verdict: the driver ran out of file handles.

## Power cuts and partitions on nine machines

Three stores of two shards, five ledger members, two gateways, two relays and no cells, under
[`hindsight faults --url`](../docs/guides/fault-tests.md#on-real-machines) for 8 minutes. A power cut dropped all that was not synced.
Twice, all nine were stopped at once and then had their power cut. So did one zone, and one ledger member. Two members were paused in turn for 8 s, one zone's disks were slowed,
and each zone was cut off for 15 s, one of them in one direction only.

No promise was broken (0f2222e, seed 9201, `--clients graphs,tokens,cancels`). All 82,214 answers were exact, none of 15,158 acknowledged writes was lost, none of 4,691 refused
ones applied, and no revoked token worked. This mode does not judge availability: the two one-core gateways refused 21% of the queries, and 27 requests ran into their deadline.

## Six billion edges

240 machines at 326d65c: 56 gateways, 174 replica nodes in 3 cells, 5 members, 3 relays and 2 planners. There were 116 shards of about 60 million edges, two on a node,
and a mirror's hosts had up to four. The driver drew 30,000 queries.

Four drivers loaded 6.42 billion triples in 21 minutes 54 s. Most replicas had merged them 5 minutes later, and a few were still at it after 12. While they were, queries timed out.

| Offered, 12 minutes after the load | Answered a second | p50, ms | p99, ms |
|---|---|---|---|
| 1,000 | 1,000 | 20 | 90 |
| 3,000 | 3,000 | 45 | 860 |
| 6,000 | 4,600 | 371 | 23% were refused |

A query sent 33 requests, against 9 with 29 shards. Three nodes were full while the median replica had 41%; `rebalance` was not run.

**The kernel killed three replicas** during the load and its merges. No load failed. Two were started again: one was serving within 9 minutes, and the other was still merging at the end. Memory has [since been bounded further](../docs/design/storage-format.md#files):
three replicas then took 214 million triples each and survived, peaking at 3.5 GB. The 6 billion have not been loaded again.

## 984 machines

445 gateways, 504 replica nodes in 42 cells, 5 members, 27 relays and 3 planners, on 0e837ba with one change to memory. They were ready 111 s after their processes started, and loaded 300 million edges in 90 s.
**The first queries then brought the ledger down.** Its one-core members had 3,900 connections each, and no leader for up to 51 s. In the two minutes that the run lasted, nearly all writes failed,
and queries were answered at 0 to 7,200 a second.

Nodes now [reach the members only through relays](../docs/design/ledger.md#relays). **984 machines have not been tried again.** Instead, on 0f2222e, one eight-core machine added 24 relays and 838 ledger clients
to the 120, which were serving 6,000 queries a second. The clients took 7,000 snapshots, and sent 450 commands and 450 look-ups, a second. They ran no queries and committed no writes.

| The ledger serves | A member's connections | The leader's CPU | The others' | The real queries' p50, p99, ms |
|---|---|---|---|---|
| 3 relays, 120 nodes | 11 | 70% | 40 to 57% | 13, 51 |
| 27 relays, 958 nodes | 35 | 74% | 50 to 57% | 22, 54 |

That was done three times, each from cold and with the leader paused for 8 s. No real query or write failed, no snapshot was stale, and the leader changed only when it was paused. The added clients did worse:

| Their two processes | They started | Normal after | Their snapshots that failed |
|---|---|---|---|
| ZGC, with a growing heap | at once | 62 s | 34% |
| The same | over 40 s | 55 s; and they stalled for 10 s at the leader's pause | 4% |
| The parallel collector, with its heap touched beforehand (the table above) | at once | 19 s | 50 of 475,000 |

The members had room in all three, so the stalls were on the added machine. Whether relays on machines of their own would share them is not known.

## Sizing

- **Machines.** Allow 225 to 335 queries a second for each one-core gateway at the peak, and as many replica nodes as gateways. Stay under a sixth of that for a p99 within 40 ms; 240 machines did not reach it even so.
- **Memory.** A 4 GB replica node holds about 130 million edges, mirrors included. Keep shards under 45 million (`--shards-of STORE=N`). Up to about 45 million edges on a node are read from its own memory, and the rest through pages.
- **Shards.** Each further shard of a store adds requests, so use as few as fit.
- **Busy shards.** Run `rebalance` under real traffic. While it copies, the p99 can pass a second.
- **Warm-up.** A one-core node spends its first minutes compiling. Raise the rate gradually.
- **Relays.** One for 19 gateways was 85% busy at the peak, so keep to the default of one for 16. More relays take their rounds more slowly: with 27, the median query was 9 ms slower than with 3.
- **The ledger's leader is the next limit.** Its one core was 55 to 74% busy at 150 to 950 writes a second on 120 machines, and 79% at 1,300 on 240. The goal needs 3,000. Give members several cores, though that has not been measured.

## Repeating it

```sh
W="--edges 300M --seed 7"
hindsight cluster init --hosts hosts.txt --out prod $(hindsight bench stores $W) --gateways 117 --relays 7 --cells 12 \
  --shards-of literature=4 --shards-of reports=2 --shards-of assays=2
# Start the nodes as in deployment.md. Then on each of three drivers, with HINDSIGHT_TOKEN and HINDSIGHT_AUTHORITY set:
hindsight bench load $W --url $GATEWAYS --part I/3 --parallel 48 --slice 34
hindsight bench ladder $W --url $GATEWAYS --rates 500,1500,2500,3500,3500,3500,0,0,0,1000,2000,3333,5000,0 --step 17s --rest 10s \
  --timeout 3s --connections 2340 --threads 6 --draws 12000 --clients 1400 --start-at EPOCH_SECONDS --out steps
hindsight cluster rebalance --dir prod --watch 8s --copies 3 --history    # once, during the fourth step
hindsight bench merge driver*/steps/14.json
```

Set `--start-at` a minute ahead. In each load, give every driver its own share of the gateways.
