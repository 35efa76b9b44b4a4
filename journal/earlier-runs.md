# Runs that the manual used to hold

These are measurements of particular commits, nearly all from before serving copies. They decide nothing, and other entries refer to them.
[The manual](../docs/figures.md) has the current figures, and [scale runs](scale-runs.md) those of 0.1.0 on separate machines.

## Under overload

From [`bench surge`, `heavy` and `failover`](../docs/guides/benchmarks.md#scenarios), one run each, on a 32-core virtual machine (AMD EPYC) that
also ran the driver. The workload is the stand-in with 10 million edges and, unless stated, seed 23: 72 replica processes, 5% writes and 3,400 connections.
No answer was wrong, and no query failed except by refusal. [HTTP](../docs/design/admission.md) has the rules by which a gateway refuses.

| `surge`, commit 0f2222e, seed 41 | Served, queries/s | Share of the peak | Refusals' p50 and p99 | Their p99 once sent | Latency normal again |
|---|---|---|---|---|---|
| Target | | 80% | p99 under 40 ms | | in 5 s |
| Twice a peak of 21,315 | 22,139 | 104% | 9 and 60 ms: **missed** | 48 ms | in 1 s |
| Five times a peak of 22,139 | 19,898 | 90% | 14 and 182 ms: **missed** | 44 ms | in 1 s |
| 3,060 clients that retry at once | 19,025 | 86% | 10 and 44 ms: **missed** | 43 ms | in 1 s |

Resident memory grew by 8%. A refusal's time includes any wait in the driver for a connection or a core; "once sent" leaves out the
wait before sending. A run on seed 24 served 106, 87 and 81%, with refusals of 81, 83 and 40 ms at p99. Most of a refusal's cost is the kernel's, in sending it.

On three cores (1 million edges, seed 7, 320 connections, commit ecb0aa2), refusals took 19 and 20 ms at p99 in the two surges, and the whole peak was served.
Clients that retry at once left 61% of the peak served, with refusals of 59 ms at p99, and memory grew by 11%.

| Scenario | Result | Target |
|---|---|---|
| `heavy --rate 8000`, commit 3808263, seed 43, on a busy host: the light queries' p99 | 16.6 ms alone, 20.4 ms beside twenty heavy clients; by round 1.77, 0.53 and 1.61 times | under twice |
| Idle after heavy queries were abandoned, cancelled or timed out | 1 s for abandoned ones in that run; within 2 s for all three on 0d43b9d | 3 s |
| `failover --rate 11000`, commit 3808263, seed 42: five pauses and five kills | All ten met the targets | No query unanswered, each second's p99 under 100 ms, no write over 2 s |
| The worst of the last three kills, whose figures alone were kept | p99 19 ms; a write of 0.9 s | |

A cluster that has just started serves a tenth of its peak or less for some seconds, and refuses the rest. These are the first 12 s of
`hindsight faults --duration 0s --settle 13s --faketime ...` on a busy machine: the median of ten starts, and the worst.

| | Median answer | Slowest answer | Slowest refusal |
|---|---|---|---|
| `--nodes 9 --replicas 5` on four cores | 0.3 s, 0.7 s | 3.4 s, 5.8 s | 1.2 s, 1.7 s |
| `--nodes 3` on two cores | 0.7 s, 1.2 s | 4.5 s, 8.8 s | 1.8 s, 4.1 s |

The checker shares those cores. On two, a refusal passed its limit of 3 s in two of the ten starts.

## Learning

Each row is one run of a [benchmark](../docs/guides/benchmarks.md#scenarios), and no checked answer was wrong. Workloads were tuned on seed 1. "32 cores" is a quiet machine with three
replicas of each store and 10 million edges. "8 cores" are part of a busy one, with one replica and 2 million edges.

| `bench regret`: one process, 4 million edges, seed 7, 200/s | Index entries over those of each query's best order: at first, after 30 s, after 2 minutes | Queries of 2,000 astray |
|---|---|---|
| `hubs` | 1.21, 1.07, 1.12 | 2, 0, 0 |
| `hubs --copies-off` | 1.56, 1.67, 1.57 | 13, 5, 11 |
| `hostile` | 3.43, 1.02, 1.01; 1.03 after the bulk load | 46, 0, 0; 0 |
| `hostile --copies-off` | 4.35, 2.16, 1.60; 1.89 | 10, 2, 1; 1 |

The first queries run on the stores, while the copy is built. The figures below are from before joins chose their order during the run, and their regret is against the best plan for a *class*.

| `bench gain` | Cores, seed, commit | Throughput over the baseline's (rounds) | CPU time | Requests to stores |
|---|---|---|---|---|
| Hostile | 32, 15, 25d9ccf | 7.0 (6.5 to 7.6) | 0.11 | 0.36 |
| Stand-in | 32, 18, 0ff8079* | 1.17 (1.15 to 1.22) | 0.85 | 0.76 |
| 30 shapes on real drug data, 2.9 million triples | 8, none, 0f2222e | 1.19 (1.11 to 1.30) | 0.84 | 0.70 |

\* That commit's changes, applied to 4961b92.

| Scenario | Target | Figure |
|---|---|---|
| `learning`, hostile, 8 cores, seed 20, 0f2222e, 900/s | Regret within 1.5 after 30 s and 1.2 after 2 minutes | 1.04 both times, against the baseline's 7.2. The search covered 60% of the queries. 1% were refused. |
| | Intervals hold 90% | 98% |
| Choosing a plan, in a warm loop | Under 5 µs | 0.3 to 0.8 µs |
| `staleness`, hostile, 32 cores, seed 15, 25d9ccf, 5,591/s (56% of the peak) | Regret within 1.5 after 30 s | 1.03 after the load, 1.02 after the delete |
| | No query over 1 s | 209 and 66 ms; none refused |
| | Each second's p99 within 40 ms after 5 s | After 5 s and 1 s |
| The same, seed 43, 74c5287, 5,600/s, `--learn 100s` | The same | All six targets were met; only the verdict was kept |
| `contention`, stand-in, 32 cores, seed 17, 74ff5b2, 15,564/s (all its goodput) | Recording under 3% | 1.0% of CPU time: 0.3% in learning threads, 0.5% in planners, and by a profile 0.2% on event loops |
| | No whole sample shed; produced = logged + shed | 632,031 produced and logged |
| The log alone: two clients and three planners in one process | 150,000 runs/s | None shed. Its limit is near 290,000. |
| `outage`, hostile, 7 shared cores, 4 million edges, seed 13, 851/s, 10 minutes | Plans stay in use | 88% of queries before, 90% at the end; no lease lapsed |
| | p99 within 40 ms, and the peak within 10% | p99 19 ms; the peak was 2,984 before and 3,224 after |

`thrash` ran on the stand-in at 70% of goodput. Pairs are the calm 115 s, then the 115 s from the first pause. A shape is exposed if it reads the paused store or its mirror.

| Cores, seed, commit | 8, 18, 0f2222e | 8, 19, 0f2222e | 32, 18, 0ff8079* | The same again | 32, 19, 0ff8079* |
|---|---|---|---|---|---|
| Queries a second | 1,817 | 2,828 | 13,122 | 13,122 | 8,114 |
| Changes of plan | 9, 8 | 22, 27 | 63, 39 | 34, 15 | 31, 18 |
| Revocations among them | 0, 1 | 1, 2 | 1, 0 | 1, 4 | 1, 1 |
| Of exposed shapes, in a pause or 3 s after: changes (in as long just before); revocations | 2 (1); 0 | 6 (6); 0 | 4 (5); 0 | 1 (1); 0 | 2 (1); 0 |
| Leases lapsed | 0 | 0 | 0 | 0 | **1** |
| Other shapes' p99 before and in the pauses, ms | 8.7, 6.9 | 12.2, 12.1 | 12.0, 10.3 | 11.5, 10.8 | 199, 113 |
| The mirror's own queries' p99 in the pauses, ms | 7.8 | 10.8 | 10.9 | 12.0 | 99 |
| Unanswered | 0 | 0 | 0 | 0 | **23,866** |
| Normal after the last pause; the slow store relieved after, s | 0; 3 | 0; 6 | 0; 3 | 0; 3 | **13**; 30 |

The last run missed three targets. Its host withheld five of the cores on average, and it was overloaded before any pause. In the two before it the gateways counted thousands of adoptions, which is now judged too,
probably through [a bug since fixed](guard.md#what-a-pause-could-decide). Counts this small show a large effect only.


The journal has the [predictor's](predictor.md) and the [guard's](guard.md) alternatives, earlier and worse runs, and those without each defence.

## The ledger

Three member processes and two clients, with 30,000 snapshots and 1,500 commits a second, on five virtual cores of a busy machine.
One run each, after 40 s of warm-up. No request failed, and no snapshot was stale.

| Fault | Snapshot p99 / max | Commit p50 / p99 / max |
|---|---|---|
| None; the members used 1.5 cores | 2.5 / 8.4 ms | 8.9 / 17 / 34 ms |
| The leader paused six times, for 2.5 s | 6.3 / 37 ms | 12 / 1,178 / 1,435 ms |
| The leader killed six times | 14 / 78 ms | 23 / 1,129 / 1,486 ms |

Three members that shared one core held 10,000 patient commits a second through three relays, with a p50 of 135 ms and a p99 of 349 (one run of 10 s on a busy machine).

The program is on the ledger's test class path. For the other rows, add `STOP leader` or `KILL leader`.

```sh
java --add-exports=java.base/jdk.internal.vm=ALL-UNNAMED -Xmx512m -XX:+UseZGC -cp "$CLASSES" \
  dev.hindsight.ledger.LedgerLoad /tmp/ledger 11000 1500 30000 2 30
```

With five members, six relays and 101 clients that only write, the leader handled 3,300 packets a second at both 1,000 and 3,000 commits a second.
[The journal](ledger-under-load.md) has those runs, and ones with starved members.

## Writes

`hindsight bench run --rate 1 --writes N` on `cluster up --nodes 12` with 24 stores, on a quiet 32-core virtual machine (AMD EPYC). A write has two or three quads, and a fifth
are read back. CPU is that of all nodes' event loops, logs and Raft threads; collectors and merges add about 0.18 ms. Medians of three runs.

| Writes a second | 750 | 3,000 | 10,000 |
|---|---|---|---|
| CPU for one write, ms | 1.45 | 0.82 | 0.68 |
| p50 and p99, ms | 48, 75 | 52, 74 | 59, 84 |

On four cores of a busy 32-core virtual machine, with every role in a process of its own.

| | |
|---|---|
| An empty replica, from its start until it is ready, while peers still have the load's files | under 2 s for 200,000 quads; 4 s for 16 million |
| Two loads of 8 million quads into one store at once | no failed query; the slowest took 96 ms |

## The survey

`hindsight bench survey` times the requests that the recurring workloads lack, one at a time through HTTP, and checks
each answer. It loads N items of about five triples each and leaves them there, so use a scratch cluster.

```sh
./hindsight cluster up --dir /tmp/survey --nodes 4 --gateways 1 --stores a,b,main --shards-of main=4
./hindsight bench survey --stores a,b --each 2s
./hindsight bench survey --items 1000000 --each 2s --only '^(?!Load)'
./hindsight cluster down --dir /tmp/survey
```

The figures are medians in ms over 2 s of repeats with `cache=off`, so a task that takes longer ran once. They are from
commit 9a6f860, with three replicas in four processes. These and the client shared five cores of a 32-core virtual machine
(AMD EPYC) whose other cores were busy, and figures moved by up to a factor of two between runs. The first row ran on a
cold cluster.

| Task | N = 1,000, two stores | N = 1,000,000, two stores | N = 1,000,000, one store of four shards |
|---|---:|---:|---:|
| Join of 5 patterns, recurring | 1.96 | 0.83 | 1.00 |
| Join of 5 patterns, one-off | 0.99 | 0.69 | 2.28 |
| VALUES of N/10 items | 0.58 | 324 | 545 |
| IN list of N/10 items | 0.58 | 366 | 677 |
| Export N rows, json | 0.75 | 663 | 1,417 |
| Export N rows, xml | 0.75 | 695 | 1,162 |
| Export N rows, csv | 0.64 | 567 | 1,238 |
| Export N rows, tsv | 0.67 | 629 | 1,057 |
| Export N triples, nt | 0.92 | 929 | 953 |
| Export N triples, ttl | 0.86 | 811 | 1,309 |
| Export N triples, rdf | 0.93 | 1,116 | 1,457 |
| Export N triples, jsonld | 0.74 | 955 | 1,387 |
| COUNT of a predicate | 0.57 | 207 | 0.64 |
| SUM of a predicate | 0.69 | 881 | 276 |
| MAX of a predicate | 0.86 | 38 | 80 |
| COUNT DISTINCT of a predicate | 0.89 | 42 | 30 |
| GROUP BY with COUNT, largest group | 1.12 | 909 | 31 |
| ORDER BY with LIMIT 10 | 1.29 | 345 | 100 |
| Path of N/100 steps | 1.08 | 787 | 1,085 |
| Path over a tree of N items | 3.56 | 2,244 | 2,199 |
| CONTAINS over N names | 0.81 | 106 | 70 |
| CONTAINS of LCASE over N names | 0.89 | 119 | 66 |
| REGEX, a word in any case | 0.89 | 123 | 75 |
| REGEX, a pattern | 1.21 | 309 | 142 |
| Conditional update of 1 item | 16 | 14 | 8.09 |
| Conditional update of N/100 items | 12 | 142 | 99 |
| Load N triples, nt | 16 | 4,037 |  |
| Load N triples, nq | 19 | 4,242 |  |
| Load N triples, ttl | 18 | 4,052 |  |
| Load N triples, trig | 11 | 4,123 |  |
| Load N triples, rdf | 28 | 7,240 |  |
| Load N triples, jsonld | 38 | 20,663 |  |

Seven tasks were added later. These are from one run of the same layout with two stores and serving copies allowed, on three cores of a shared machine whose other cores were busy. The first column ran on a cold cluster.

| Task | N = 1,000 | N = 1,000,000 |
|---|---:|---:|
| GROUP BY with a trailing VALUES | 15 | 7.83 |
| Look-up under GRAPH ?g with OPTIONAL | 3.92 | 0.76 |
| COUNT for each predicate | 1.11 | 0.81 |
| Which groups link to which | 0.98 | 537 |
| COUNT DISTINCT of N names | 0.80 | 241 |
| ORDER BY of N rows | 2.44 | 1,893 |
| VALUES of N items | 1.54 | 3,529 |

## The long differential run

It takes about 90 CPU-minutes, and `-DfirstWorld=N` sets its first seed. Seeds 20,000 to 29,999 on commit 9a6f860 gave 1,102,233 cases and no
wrong answer. RDF4J agreed on 619,500, Jena alone on 47,175, and 321 were disputed; the thirty shortest disputes were read. Only `Specification` judges
the rest, which include all that have MINUS, VALUES or a subquery inside EXISTS, on which engines differ.

The disputes that were read are of these kinds. In each, Hindsight follows the specification.

| Query | The specification | The judges |
|---|---|---|
| `{ OPTIONAL { FILTER(false) } }`, `{ {} UNION ... }` | The empty solution is a row. | They lose it, or do not count it. |
| `SELECT (f(?x) AS ?y) {...} VALUES ?x {...}` | VALUES joins before `f` runs. | Jena runs `f` first. |
| `?x :p?/:q? :c`, with `:c` in no triple | No row: the middle of a sequence ranges over the graph. | One row. |
| `:c :p? :c`, likewise | One row. | None. |
| `?s ?p ?o . ?p :q* ?x`, with the predicate in no other place | No row: the path ranges over subjects and objects. | They start it from the predicate. |
| `?x ^(:p/:q) ?y` | The same rows as `?y :p/:q ?x`. | Jena loses some. |
| An OPTIONAL in a nested group inside EXISTS | Outer values are substituted everywhere. | The nested group does not see them. |

## How the conformance tests judge

- A query test's default graph is spread over all stores, with overlap, and named with
  `default-graph-uri`. An update test's default graph is the default store's own graph.
- A computed number is compared by datatype and value, because the suites spell one value in several ways.
- Local endpoints stand in for those that the `SERVICE` tests name. The entailment tests are not among the 1,055.

Each seed makes a world of about 40 quads in overlapping graphs, and 100 or more queries. They use every pattern, path and modifier but `SERVICE`, and each runs
under two random plans. `-DfirstWorld=N` sets the first seed, and 10,000 worlds take about 90 minutes of CPU time.

1. Every answer must equal that of a plain nested-loop evaluator. It shares the translation and the functions with the engine, so it judges plans and operators.
2. On worlds of only IRIs and integers, RDF4J is asked too, which judges the translation and the functions.
3. Where RDF4J differs, Jena is asked. The test fails if both differ in more than one case in a thousand.

## Before the tail was traced

Runs of 15 to 20 s with seed 7, on builds up to 3cd6e8a. On one machine that commit's predecessors peaked at 36,000 to 40,300, at 0.6 ms of CPU a query.

| | 16 machines of one core | 48 of one core | 240 of one core | 30 of eight cores |
|---|---|---|---|---|
| Edges | 20 million | 300 million | 300 million | 300 million |
| Gateways | 13 | 41 | 198 | 25 |
| A gateway's copy | all, 0.25 GB | about 1.4 GB | about 2 GB | all, 4 GB |
| Queries on the gateway's own copy, and forwarded | 100%, 0 | 24%, 73% | 53%, 46% | 100%, 0 |
| Minutes from the load until 90% needed no store | 2 | 7 | 19 | 16 |
| **Peak, queries a second** | **7,000** | **11,400** | **46,000** | **80,000** |
| Peak with `copies=off` | 2,500 | 3,900 | | |
| Goodput | 2,500; 3,000 in one run of three | none | none | none |
| Rate: p50, p99 | 2,000: 6, 25 | 2,000: 16, 47 to 65 | 6,000: 17, 54 | 15,000: 10, 48 |
| | 4,000: 7, 52 to 262 | 4,000: 21, 75 to 84 | 15,000: 19, 78 | 30,000: 12, 56 |
| | 6,000: 10, 228 | 6,000: 31, 174 | 30,000: 29, 297 | 60,000: 22, 91 |
| Target for goodput | 10,000 | 15,000 | 60,000 | |

- **Faults on 240 machines, at 15,000 queries a second.** In 260 s, the ledger's leader was paused, 12 machines were killed and started again, and a zone was cut off for 25 s.
  0.07% of queries failed, the p99 over the run was 114 to 181 ms by driver, and the audit found no write lost.
- **A restart of all 48.** They were ready after 119 s, with their copies from disk, and then answered 3,000 queries a second with no refusal.
