# Earlier figures

These runs stood in [the figures](../docs/figures.md) until the release of 0.6.0 was measured. Other entries argue from them, so they are kept here.
Where they say 0.6.0, they measure a build from before that release. A section that names no release measures 0.4.0.

The workload is the [stand-in](../docs/guides/benchmarks.md) with 24 stores, three replicas of each shard, `cache=off`, and writes at 5% of the query rate. Every answer was checked.
Times are in milliseconds. CPU time counts every role and the writes, but not the driver. Each figure is one run, unless it says otherwise.
A *peak* is what a fixed number of clients get when each sends its next query as soon as it has an answer. *Goodput* is the highest rate with a p99 of at most 40 ms.

## Heavy queries, against 0.5.0

Four clusters of `--nodes 3 --gateways 1` ran at once on a virtual machine of 32 AMD EPYC cores, each on eight with its driver. The releases alternated, three runs each, with `--seed 6143 --warmup 65s --duration 30s`; nothing was tuned on that seed. The host was quiet. No answer was wrong.
The [heavy workload](../docs/guides/benchmarks.md#heavy-queries) had 5 million edges and six clients, and nothing of it was refused.

| `heavy` | Release | CPU time | Queries a second | p50 | p99 | Slowest answer | Timeouts at 30 s |
|---|---|---|---|---|---|---|---|
| On a copy | 0.6.0 | 9.2, 9.0, 8.6 | 619, 637, 661 | 7, 6, 6 | 60, 58, 54 | 270, 276, 173 | 0 |
| | 0.5.0 | 181, 257, 702 | 24, 16, 9 | 15, 14, 16 | 5,538, 28,836, 8,258 | Over 17,000 | 4, 4, 1 |
| With `copies=off` | 0.6.0 | 43, 38, 40 | 76, 83, 79 | 22, 20, 20 | 946, 754, 934 | 2,474, 3,260, 2,179 | 0 |
| | 0.5.0 | 794, 869, 889 | 5, 5, 5 | 159, 150, 186 | Over 22,000 | Over 22,000 | 1, 1, 1 |

In every pair, a query takes under an eighteenth of 0.5.0's CPU time, on a copy and from the stores. Release 0.5.0 answers so few queries that its figures depend much on the seed. **The stores cost 4.4 times what a copy does, where three is the target.**
At 100 million edges, one run of one process on four busy cores, with seed 4441 and three clients, took 18 ms of CPU a query on a copy. Its slowest answer took 381.

`bench converge --workload heavy --edges 5M --seed 4441 --time-out-first 2` ran once on a copy, on two cores. Of the 200 hurried runs, 79 timed out. After 20 runs, each of the 100 shapes was within 1.73 times its best plan's time, and within 1.05 times its baseline's. By traffic, **learning gained nothing there,** and the best plans would have gained 1.08. With `--copies-off`, only six popular shapes were run: they were within 1.24 and 1.00 times, and learning gained 1.04.

### From the stores

One process with one client and no writes, on three busy cores, took 30 ms of CPU a query from the stores and 9.2 on a copy. That was the last of several passes over 400 queries of seed 1, which was tuned on. With `planner=baseline` it also took 30, so learning gained nothing once its trials are counted. By each query's best run, of four against two, it gained 1.2.

In the mixed case, only the five stores of reports and trials are `--no-copy`, and 53% of the queries ask a store. It ran three times on six or seven cores, with seed 9207 and five clients, on a slightly earlier build. `heavy` took 45, 32 and 38 ms of CPU a query, against 14.2, 10.6 and 9.1 on a copy beside it. Its slowest answers took 2,933, 1,434 and 11,928.
With its `reports` and `trials` kept out of the copy, the stand-in took 0.85, 0.74 and 0.61, against 1.14, 1.07 and 0.88 with `copies=off`.

In a rough comparison on three busy cores, with seed 1 and four queries of each shape, `heavy` from the stores took a fifth of the CPU time of Virtuoso 7.2.16 with all data in one database, by the geometric mean of its shapes. Virtuoso was cut off at 1 s or failed in 19 shapes. **It was faster in 10 of the 100,** by up to 1.7 times; each of those took it under 45 ms. Each query's best run counted, of four for Hindsight and of at most two for Virtuoso.

## Light queries, against 0.5.0

The default local cluster and the driver shared a virtual machine of 32 AMD EPYC cores. The releases alternated, three runs each of `SEED=6607 verify/bench/measure-light`, at 10 million edges; nothing was tuned on that seed.
A peak had 384 clients, and was measured for 10 s after a warm-up of 60 s for the stand-in, 45 for `hubs` and 30 for the drug data. No answer was wrong or refused. Runs of one build differed by over a quarter.

| At the peak | Release | Thousands of queries a second | CPU time | Ratio of its medians | Writes' p50 |
|---|---|---|---|---|---|
| `standin` | 0.6.0 | 75.6, 76.1, 66.4 | 0.242, 0.243, 0.285 | **0.86** | 47, 48, 51 |
| | 0.5.0 | 67.4, 70.5, 56.2 | 0.284, 0.267, 0.340 | | 62, 61, 68 |
| `hubs` | 0.6.0 | 84.7, 79.5, 72.4 | 0.202, 0.228, 0.254 | **0.93** | 32, 34, 36 |
| | 0.5.0 | 75.1, 78.0, 66.7 | 0.244, 0.232, 0.281 | | 53, 52, 57 |
| Real drug data, with no writes | 0.6.0 | 84.2, 73.3, 78.6 | 0.204, 0.245, 0.224 | **0.81** | |
| | 0.5.0 | 68.0, 70.8, 59.5 | 0.276, 0.260, 0.328 | | |
| `standin` with `--nodes 6`, once, after 45 s | 0.6.0 | 89.8 | 0.185 | 0.82 | 30 |
| | 0.5.0 | 73.4 | 0.225 | | 58 |

**The target of 0.7 of 0.5.0's CPU time is missed, and so is that of 20 for a write at the peak.** [The journal](lean-again.md) has the profile. Goodput at 300 million edges was not measured for 0.6.0.

| The stand-in at 15,000 a second, with 750 writes | Release | Writes' p50 | Queries' p99 | CPU time |
|---|---|---|---|---|
| The default layout | 0.6.0 | 18.9, 17.9, 21.9 | 8.0, 7.0, 8.3 | 0.72, 0.66, 0.76 |
| | 0.5.0 | 26.9, 25.0, 28.8 | 5.9, 5.9, 6.1 | 0.57, 0.52, 0.62 |
| `--nodes 6`, once | 0.6.0 | 9.3 | 4.7 | 0.43 |
| | 0.5.0 | 21.9 | 4.9 | 0.42 |

**A write's target of 10 is met only with `--nodes 6`.** While cores are spare, the ledger spends them on quicker writes, so at this rate the default layout takes about a quarter more CPU time than in 0.5.0.

Beside [the heavy runs](#heavy-queries-against-050), on eight cores, the stand-in also ran at fixed rates, and nothing was refused. **On a copy it takes 5% more CPU time than in 0.5.0,** for writes that take about half as long.

| The stand-in | Release | CPU time | p99 | Writes' p50 |
|---|---|---|---|---|
| On a copy, 15,000 a second | 0.6.0 | 0.294, 0.293, 0.290 | 18, 16, 15 | 25, 23, 23 |
| | 0.5.0 | 0.288, 0.278, 0.275 | 20, 18, 15 | 44, 43, 42 |
| With `copies=off`, 4,000 a second | 0.6.0 | 1.16, 1.14, 1.17 | 17, 16, 19 | 20, 20, 21 |
| | 0.5.0 | 1.30, 1.21, 1.22 | 23, 16, 18 | 21, 17, 16 |

### Light queries from the stores

These ran on four cores of a machine that was loaded to two to four times its cores, so they show CPU time and counts, but no latency. Each cluster was `--nodes 3 --gateways 1`, with `--edges 10M --seed 4243 --rate 1500`, for 15 or 20 s in turn. No answer was wrong.

| The stand-in at 1,500 a second | CPU time |
|---|---|
| 0.5.0 with `copies=off` | 1.87, 1.81, 1.71 |
| 0.6.0 with `copies=off` | 1.94, 1.76, 1.81 |
| The same with no writes | 1.10 |
| 0.6.0 on a copy | 1.08 |
| On an earlier build, with only `reports` and `trials` as `--no-copy`; 57% of the queries ask a store | 1.31, 1.28, against 1.65, 1.69 with `copies=off` |

**The target of half of 0.5.0's CPU time is missed.** At this rate even a copy takes more than that; [the journal](fewer-rounds.md#cpu-time) has the profile.
With 113 shards, and a gateway that takes a round trip for 2 ms, a query of seed 7 makes 2.8 [rounds](../docs/design/store-tables.md#saving-rounds) and 6.8 requests. The slowest 1% make 7 rounds.

`hostile` at 2 million edges ran the scenarios once with `--copies-off`, on 20 processes with one replica of each shard, at 150 queries a second, or 300 for `contention`. That met its 3 targets. **`thrash` met 13 of 14, and `staleness` 4 of 6.** All three misses are of a p99 of 40 in each second, which calm seconds often missed too. In `thrash` the p99 was 45 before the pauses, 66 during them, and 253 beside the slow store.

## Release 0.4.0 against earlier ones

Four clusters ran at once on a virtual machine of 32 cores, each on eight with its driver: `cluster up --nodes 3 --gateways 1`, and `bench run --edges 4M --seed 7717 --draws 30000 --connections 160 --warmup 50s --duration 15s`.
The real drug data has 2.9 million edges, and no writes; under 2% of its answers were compared with a known one, and the rest with their first.
The releases alternated, three runs each. No query was refused, failed or wrong in the measured time. In one warm-up of 0.4.0 on the drug data, a query timed out.

| Workload | Release | Peak | Its p99 | CPU time |
|---|---|---|---|---|
| `standin` | 0.4.0 | 8,800, 14,000, 11,500 | 56, 30, 35 | 0.41, 0.33, 0.35 |
| | 0.3.0 | 4,400, 6,100, 5,100 | 112, 79, 104 | 0.79, 0.65, 0.70 |
| `hostile` | 0.4.0 | 10,500, 17,700, 15,100 | 46, 26, 30 | 0.33, 0.23, 0.27 |
| | 0.3.0 | 5,900, 8,600, 7,100 | 99, 56, 75 | 0.56, 0.45, 0.48 |
| `hubs` | 0.4.0 | 9,100, 13,700, 12,700 | 53, 28, 33 | 0.39, 0.32, 0.32 |
| | 0.3.0 | 4,800, 6,300, 5,500 | 101, 72, 97 | 0.78, 0.67, 0.73 |
| Real drug data | 0.4.0 | 17,900, 18,800, 19,000 | 21, 23, 24 | 0.30, 0.29, 0.29 |
| | 0.3.0 | 8,200, 9,600, 8,200 | 199, 169, 173 | 0.73, 0.64, 0.71 |

By the medians, a query takes 0.50, 0.56, 0.44 and 0.41 of 0.3.0's CPU time, so **`hostile` misses the target of half**. The host was busy: it took four to eight cores, and more from 0.3.0, which flatters these shares.

These two comparisons had one cluster with `--nodes 6` on all 32 cores, and `--edges 2M --seed 8387 --draws 100000 --connections 256 --warmup 25s --duration 8s`:

| Host | Version | Peak | Its p99 | CPU time |
|---|---|---|---|---|
| Quiet | 0.4.0 | 55,400, 51,600, 59,500 | 14, 19, 12 | 0.27, 0.27, 0.25 |
| | 0.3.0 | 26,500, 29,600, 28,300 | 60, 58, 63 | 0.41, 0.38, 0.36 |
| Busy | 0.4.0 | 31,300, 52,400, 57,500 | 19, 13, 12 | 0.41, 0.28, 0.26 |
| | The first complete one (d3c08b7) | 20,600, 21,900, 25,000 | 48, 28, 25 | 0.88, 0.84, 0.78 |

Here 0.4.0 has twice 0.3.0's peak, for 0.71 of its CPU time. **Its writes are three times slower than the first version's,** with a p50 of 44 to 60 against 15 to 17, though at a higher rate.
They now wait for the stores to sync the ledger's log ([the costs](kept-log-cost.md)).

## One machine

A virtual machine of 32 AMD EPYC cores and 128 GB runs a default local cluster, with 72 replica processes, and the driver.

```sh
W="--status status.json --edges 300M --seed 5381"
./hindsight cluster up --dir /tmp/bench $(./hindsight bench stores)
./hindsight cluster status --dir /tmp/bench --json > status.json
./hindsight bench load $W
./hindsight bench run $W --prepared drawn --rate 300 --duration 45s     # until a copy serves
./hindsight bench ladder $W --prepared drawn --out steps --clients 512 --step 9s \
  --rates 0,0,0,0,60000,70000,75000,80000,85000,90000,100000,130000
./hindsight bench run $W --prepared drawn --copies-off --connections 256 --warmup 60s --duration 15s
./hindsight bench run $W --prepared drawn --rate 75000 --warmup 25s --duration 600s   # after a restart, and 47 s of traffic
```

| 300 million edges | Queries a second | p50 | p99 | p99.9 | CPU time |
|---|---|---|---|---|---|
| **Goodput, held for ten minutes** | **75,000** | 9.0 | 30 | 59 | 0.25 |
| For 9 s | 80,000 | 12 | 36 | 51 | |
| For 9 s | 90,000 offered, 2% refused | 23 | | | |
| For 9 s | 130,000 offered, 41% refused | 30 | | | |
| Peak with `copies=off`, for 15 s | 18,200 | 12 | 46 | 119 | 1.40 |

**The targets of 120,000 a second and 0.15 of CPU time are missed;** [the journal](cpu-by-thread.md) says where the time goes. Of the first row's 45 million queries, none failed or was wrong, and 3,084 were refused, all in its first three seconds.
The slowest shape's median was 10.5. Writes had a p50 of 53 and a p99 of 90, and miss their target of a p50 of 12.
The load took 107 s, and copies served every query from the 23rd second. A cluster that is saturated from the start takes far longer to build them. The largest process peaked at 10.5 GB, and the cluster's folder took 56 GB.

## Building a copy, and loading

These measure 0.6.0, on three cores of a machine that other work kept full, so only the ratios mean much. The build is `verify/bench/measure-build` with one gateway and one replica of each shard, on two nodes that had just started. The load is `bench load --edges 10M` on `--nodes 3`.

| Case | Release | Seconds | CPU seconds |
|---|---|---|---|
| A copy of 150 million edges | 0.6.0 | 28, 24, 26 | 57, 58, 62 |
| | 0.5.0 | 44 | 115 |
| A first load of 10 million edges | 0.6.0 | 14.7 | 38 |
| | 0.4.0 | 14.0 | 36 |
| The same of 2 million, on `--nodes 6` | 0.6.0 | 5.6, 6.1 | 15, 17 |
| | 0.4.0 | 4.9, 5.5 | 13, 15 |

**A build takes half of 0.5.0's time, and misses its target of a third. A small first load is still an eighth slower than in 0.4.0.** Builds of 300 million edges and more, and builds that several machines share, have not been timed since.

## Losing a node

Release 0.6.0 ran as `--nodes 7 --gateways 4` with 1.2 million edges, on three cores that it shared with its driver and with other work. One `bench run --rate 600 --resend-after 2s` lasted through all cases. Without a fault, each second's p99 was between 18 and 49. So that rate is near the goodput there, which was not searched for.

| Case | Refused | The worst second's p99 | Seconds over 100, and the last of them |
|---|---|---|---|
| A gateway is killed, and returns | 0 of 27,014 | 676 | 4, until 5 s after it was ready |
| The ledger's leader is killed, and returns | 0 of 17,324 | 94 | None |
| A node with replicas is paused for 5 s | 0 of 8,940 | 146 | 1, as it woke |
| It is killed, and returns | 0 of 18,014 | 171 | 1, while it started |
| A load of ten times the data, for 57 s | 0 of 42,049 | 471 | 21, until it ended |
| All nodes restart in turn, for 141 s | 13 of 93,210 | 1,024 | 43, until it ended |

No query failed or was wrong, and one write lost its connection. **The target of under 0.1% refused is met. That of a p99 which is back in 5 s is not shown,** since a node that starts takes the same three cores. A whole store was not paused.

`bench restart --load --edges 10M --rate 2000` ran once on those cores, with `--nodes 3 --gateways 1`. That rate was 60% of the warm peak, where the targets ask for half.

| Case | Ready after | Refused of 30,000 |
|---|---|---|
| A first start, 35 s after its load | | **4,511,** in the first 7 s |
| The only gateway is killed | 19.3 s | **1,985,** in one second |
| The whole cluster is stopped | 20.6 s | 0 |

## Overload

The default local cluster has 16 cores of such a machine, and the driver the other 16: `bench surge` and `bench heavy`, with `--edges 10M --seed 4127 --draws 200000 --threads 14`. The peak is about 50,000. These runs are of 0.4.0. Release 0.5.0 refuses no write for its client's queries, and [serves about 30% fewer queries in a surge](cost-of-later-fixes.md#a-surge-with-writes).

| Case | Result | Target |
|---|---|---|
| Twice the peak | 107% of the peak served; refusals' p99 25 | 85%; 40 |
| Five times the peak | **47% served; refusals' p99 1,700** | The same |
| A gateway restarts at 40% of the peak | None refused | None |
| A heavy query beside another client's 60 endless ones | 2.4 times its time alone | 3 |
| A heavy query beside light ones | **1.6 to 1.8 times** | 1.5 |
| Light queries beside heavy ones, at 60% of the peak | **A p99 of 156 instead of 12, or over 1% refused** | Half as much again |

## Dashboards

A default local cluster on 32 cores holds the `dashboards` workload at 100 million edges. 900 viewers ask for 2,520 panels a second, beside 15,000 stand-in queries and 750 writes.

```sh
W="--status status.json --workload dashboards --edges 100M --seed 9173"   # loaded as above, and a copy serves
./hindsight bench dashboards $W --viewers 900 --draws 500000 --rate 15000 --warmup 60s --duration 30s
```

| From a minute after the first panel, for 30 s | Panels | Queries | Writes |
|---|---|---|---|
| p50, p99 | 2.8, **10.5** | 2.0, **7.3** | 24, **39** |

During the first half minute, and again after a bulk load, some panels time out and some queries are refused.

With no stand-in queries beside it, a panel took **1.3 of CPU time, against a target of 1**. Gateways, which keep the views, took 0.58 of that, and replicas and the ledger the rest.
With `planner=baseline` and 20 viewers, an earlier build of this release took 82.

With 12,000 [panels that wait for a change](../docs/guides/named-queries.md#refresh-a-panel-only-when-it-has-changed), an otherwise idle cluster of three nodes on two cores used 0.30 of a core. When a write changed 100 of them, the last had its rows after 580. When one changed all 12,000, that took **1,300 to 2,100, against a target of 1,000**, with both cores full.

A scan of 50 million entries, with the whole cluster held to one core or to eight, meets its target of five times. These are five queries in a row after a single start, in seconds:

| Query | One core | Eight cores | Ratio of the medians |
|---|---|---|---|
| `SUM(?o * 3)` | 2.29, 1.47, 1.60, 1.01, 2.76 | 0.51, 0.25, 0.19, 0.17, 0.22 | 7.3 |
| `COUNT(*)` by `?o > 500` | 11.7, 10.9, 4.20, 4.60, 4.83 | 1.31, 0.93, 0.86, 0.68, 0.68 | 5.6 |

## Path search

Three nodes share two cores of a busy machine, with the 2.9 million triples of real drug data. One client asks with `cache=off`, and each figure is the median time after a warm-up, including the answer's transfer.

| | From a copy | From the stores |
|---|---|---|
| The 19 shortest paths from warfarin to Alzheimer's disease, over three predicates | 2.4 ms | 4.7 ms |
| All 4,362 such paths of up to five edges | 41 ms | 39 ms |
| The 12 shortest chains of major interactions between two drugs | 2.5 ms | 3.1 ms |
| `LATERAL`: the first three side effects of each of 8,344 drugs | 17 ms | 73 ms |

On the stand-in with 86 million triples (`--edges 80M --seed 7`), one node on two cores finds all the shortest paths from a drug to a disease over `targets`, `bindsProtein`, `^encodes` and `associatedWith`. Most have five to eight edges. Its hubs have 149 targets and 472 genes. Each cell has the median and the 90th percentile. It has not been timed at 300 million.

| Ends | Pairs | From a copy | From the stores |
|---|---|---|---|
| Random | 100 | 3.0, 7.0 ms | 16, 30 ms |
| The drug is a hub | 20 | 9.5, 22 ms | 30, 72 ms |
| The disease is a hub | 20 | 26, 127 ms | 57, 364 ms |
| Both are hubs | 10 | 79, 117 ms | 344, 676 ms |
| Random, over any edge and both ways | 20 | 82, 263 ms | 745, 1,341 ms |

## Reasoning and identity

One client asked each query in turn with its hand-written form, with `cache=off`, on one node with two cores of a busy machine. Both gave the same rows. The figures are ratios of median times, and the target is at most 2.

| Data | Queries | On a copy | From the stores |
|---|---|---|---|
| The drug graph of 2.9 million triples, with 15 axioms | 12 | 0.9 to 1.2 | 0.5 to 1.9 |
| The same with 2,525 links | 4 | 1.1 to 2.0 | 1.0 to 1.3 |
| 200,000 classes, 300 properties and a million members | 13 | 0.5 to 1.2 | 0.8 to 1.3 |
| 144 million triples of the stand-in, with 609,000 axioms and added hubs of 50,000 edges | 8; 7 from the stores | 0.8 to 2.0 | 0.6 to 1.1 |

On the stand-in, a ninth query tested 50,000 members for a class. It took 3 times as long on a copy and 82 times from the stores, before its rewriting was changed. It now takes 1.1 and 1.0 times as long among 2 million typed members, and was not timed on the stand-in again. Reading those 609,000 axioms took the first query 11 s, and 310 MB. The target's 300 million edges were not tried.

## Text search

One process holds 20 million labels, generated from the drug data's names. One client asks over HTTP, while another inserts 100 labels a second. Each row ran for 5 s or more, on four cores of a shared machine.
The figures are CPU time, without the compiler's, and in brackets with that of the inserts. Virtuoso 7.20 holds the same labels.

| | Hindsight | Virtuoso |
|---|---|---|
| The best ten for a word | 0.60 (0.87) | 2.8 (4.7) |
| For a word drawn by how often it occurs | 0.79 (1.10) | 91 (144) |
| For a prefix of five letters | 0.79 (1.13) | 294 (463) |
| For a misspelling | 1.9 (2.6) | Not tried |
| A selective `CONTAINS` | 0.89 (1.31) | Not tried |
| Bytes of index for a label | 16 | 36 |

## Patches and backups

On 32 cores, one store holds 100 million triples, with `--nodes 3 --gateways 1`. A patch deletes 500,000 and adds as many. The copy served throughout.

| | Seconds | CPU seconds |
|---|---|---|
| `load --replace` | 54 | 552 |
| A patch soon after the first load | 21 | 73 |
| Two later patches | 3.4, 3.1 | 15, 13 |

Beside 15,000 queries a second on 10 million edges, which take about nine cores, `backup --follow` took under 0.03 of a core, and was 0.25 to 0.88 s behind in four samples.
The servers' share was too small to tell from noise. The first, full backup took 35 s on an idle cluster, and about 90 s under that load.

## Plans

`bench regret --edges 4M --seed 47 --rate 200`, against one process. Regret is the index entries read over those of the best order for each query; the targets are 2 after 30 s and 1.5 after 2 minutes.
One of the 24,000 queries read over 20 times its best order's entries.

| Workload | Runs on | At first | After 30 s | After 2 minutes |
|---|---|---|---|---|
| `hubs` | a copy | 0.96 | 1.05 | 0.99 |
| | the stores | 0.97 | 0.96 | 1.01 |
| `hostile` | a copy | 1.07 | 1.05 | 1.05 |
| | the stores | 1.79 | 1.11 | 1.08 |
