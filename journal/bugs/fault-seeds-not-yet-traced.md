# Fault runs that miss their limits on full cores

Status: open

- **Found by** the fault checker. No answer was wrong and no write lost, in any of these runs or their repeats.
- **Tests,** expected to fail: those of [work that is refused late](unforeseen-work-is-refused-late.md), and `CommitLagsTest.noWriteIsLetInOnceAllCommitsAreKnownToEndTooLate`.

## Seed 3

`faults --seed 3 --duration 110s --nodes 5 --gateways 5 --faults kill,pause --settle 0`, on four cores of a shared machine:

| Commit | Queries with 504 | Failed writes | 429s after over a second |
|---|---:|---:|---:|
| f139f43d | 75 | 4 | 4 |
| f139f43d | 61 | 74 | 1 |
| 96b7fb52 | 1 | 1 | 33 |

The cores are full for the whole run, not only at its start. By the kernel's counts an event loop waited five seconds for each that it ran, and the JIT's compilers took 70% as much CPU as the loops. A query that needed 19 ms of CPU could take 10 s. That showed three bugs:

1. [Busy voters were taken for dead](busy-voters-taken-for-dead.md). Fixed: the last run had no such 503. Its one failed write ran out of time.
2. [A starved loop let in too much](cold-start-gives-timeouts.md), and [panels waited for a fill](fill-waiters-time-out.md) until their deadline. Those now get 429.
3. [That 429 can come late](starved-cluster-refuses-late.md). Its causes are fixed, and the seed has since held.

## The others

The journal has no whole command line for most of them, so those repeats follow its description.

| Seed | Had | Repeat | Cause |
|---|---|---|---|
| 31 | A late scan, and a late 429 | On 1b8f210d, two panels got 504. On 0f2efdf3, on three cores and beside a build, nothing got 504; but it **failed,** since 2 of 17,677 refusals took 1.3 and 1.5 s, before the first fault | As for seed 3. The scan did not come again, and the last two refusals were not traced |
| 7102 | Late panels | On 96b7fb52, none; but four panels and two others got a late 429 | Bugs 2 and 3 |
| 1 | Late panels while the first copies were built | Held on 1b8f210d, which explains nothing | Bug 2, by its description |
| 45001 | A late 429 after a cold start | As recorded, but on four cores for six, on 0f2efdf3. It **failed:** 27 of 34,647 refusals took up to 1.6 s, 27 of them before the first fault. All else held | Bug 3's kind, in the load's first seconds on a cold cluster; not traced further |
| 8814 | A load past its deadline amid splits | See below | Probably starved cores, and not the splits |
| 2 | Late panels in the first 45 s, and a busy `umount` | On 1c32cb4b, beside another test on its cores: three panels and one other query got a late 429 before the first fault. Four power cuts passed | Bugs 2 and 3. The checker took a killed node for gone before Linux had closed its files; it now waits until that is a zombie |

Seed 2's first repeat **failed and has no verdict.** Another program's mount namespace held copies of its disks' mounts, so after the first power cut the kernel kept the dead file systems, and a node could not start. Another test's cluster then took its ports, and answered its last reads.

## Seed 8814

Its history and its exact options were not kept, so its cause is inferred. It shared four cores with a build. Each of these ran once, on three nodes and four cores, with `auto-shard on --bound 1m`:

| Commit | Load | Busy loops beside it | Result |
|---|---|---|---|
| 5d7bee32 | The seed, for 100 s | None | Held |
| 274cf0d3, its own | The same at a lower rate | Ten, each in a session of its own | **Failed:** 471 writes and 963 queries, most of them before the first split. Two scans could not be judged, with too many writes in doubt |
| Before eaca191f | Small writes and loads with `timeout=10` | Ten, in one session | None failed in 19 splits. The slowest load took 1.7 s, against 0.6 s before them |
| The same | The same | 24, each in a session of its own | 51 loads got 503, those that were looked at with the seed's error, though no shard was split |

So starvation alone gives the error, and splits alone did not. A gateway always lets four writes in, to learn when their stores have caught up. If every commit takes longer than its timeout, those end with their outcome unknown. No other way to learn that has been tried.

The recovery of 115 s fits the checker's wait for all nodes to be ready at once: a node is not ready while it opens a new half, and one split began every two or three seconds. That was not reproduced.

## Seed 7102 again

It ran once on b9ae39b9, on four cores, [as recorded](starved-cluster-refuses-late.md#what-remains) but with gateway heaps of 1 GiB and a log of their pauses. None of 10,154 refusals was late, and no pause took over 0.2 s. So there was nothing to trace, and the bug stays open. The run **failed** all the same, since it again learned no plan for one of its faults to mislead.

## `FeatureFaultsTest` on a slow host

It **failed** once in CI, at 005cbc73. The host was shared, and at that time a fixed loop took 2.4 times its usual CPU time, as did the build. Of 11,032 queries, 4,706 were refused. Nine refusals were late, by up to 9 s; 11 writes got 503 while one node was down amid splits; and too few answers came from copies. No answer was wrong, and no write lost. The late refusals [are fixed](admitted-query-starves-past-half-a-second.md). The failed writes and the copies were [traced later](../splits-on-slow-hosts.md). The test and its share of the cores are unchanged.

## Seed 11, with paths

`faults --seed 11 --duration 150s --nodes 3 --shards 2 --reads 10 --writes 5 --features paths,versions --clients rights`, on two cores of a shared machine, where the command asks for about four. All 7,498 answers were exact, 872 of them path searches or `LATERAL`. Three of 1,142 refusals took 1.0 to 1.7 s. They came in the first seven seconds of the load, before any fault, while the cold cluster refused over a third of its queries, and none was of those two shapes. It was not run again.

## Seeds 6801 and 6802, with sources and named queries

`faults --features sources,named --duration 3m`, on four cores of a machine whose load was over 100. Seed 6802 added `--faults pause,long-pause`. Every run **failed**. None had a wrong answer or a lost write, and the followed store always held one whole edition.

| Seed | Cores | Answers checked | Queries refused | Late 429s | Other failures |
|---|---|---|---|---|---|
| 6801 | Two shared with builds | 120,617 | 19% | 4 | None |
| 6802 | The same | 79,224 | 41% | 1,277 | A refresh got 504 as a node was paused. |
| 6802, with [a fix](replacement-waits-for-a-paused-lender.md) | The same | 74,635 | 44% | 1,519 | A refresh got 504, and a scan was broken off, both begun before any fault. |
| 6802, at 280fe0100 | Not shared | 131,310 | 21% | 49, all but one in the first 8 s | A refresh got 504 as a paused node returned. |

Each of those refreshes ran while the cluster was refusing many queries. Where they spent their 10 s was not traced.
