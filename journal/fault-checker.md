# The fault checker

## The problem

An answer must be exact at the version that it names, but a write whose gateway died has no known
version, and may not exist. Searching over orders, as general linearizability checkers do, grows
exponentially with those writes, and our answers have up to 20,000 rows.

## The design

The workload is built so that no search over orders is needed.

- **Effects commute.** Each entry is inserted by one write, and removed by at most one, after the
  insert was acknowledged. Balances change by additions.
- **An answer is a sum.** Its digest is the row count and the sum of row hashes, so a write adds a
  fixed amount to each query's digest.
- **Receipts.** Each write inserts a blank node with its id and the values that it read. The last
  query shows which writes applied, how often, and what each conditional update saw.

What is left is a subset sum over the doubtful writes that touch one answer. What all solutions agree
on is kept for later answers.

The first version tried all subsets of up to 18 doubtful writes. A gateway killed with 100 writes
begun left 21, and 52 scans that could not be decided were reported as wrong. Meeting in the middle
raised the limit to 36. Past that, an unexplained answer still counts as wrong, and says why.

Power cuts use an ext4 image for each node, shut down without flushing (`EXT4_IOC_SHUTDOWN`). Killing
processes is no test of fsync, since the page cache survives them.

## Testing P4

The first workload could not have failed P4: under 1% of its queries ran a learned plan, and its plans differed little.
So a **fork** was added. It leads to a hub of thousands of ends on one side and to two ends on the other, one hop behind
the constant, where no count shows it. Traffic asks about forks with the hub on the left until a plan is learned, and then
about those with the hub on the right. Shape, class and counts stay the same, and all history is now wrong.

Medians in ms, with the planners' traffic delayed by 20 to 30 s (seed 1002, 19 processes on four cores):

| Seconds after the turn | 0 to 10 | 10 to 30 | 30 to 60 | from 60 |
|---|---|---|---|---|
| Chosen plan | 14.8 | 5.2 | 5.3 | 4.9 |
| `planner=baseline` | 5.3 | 3.9 | 4.3 | 5.0 |

The first form of the check compared medians over the whole settled window and over all gateways. In seed 2021 it passed,
while the history showed one gateway on a misled plan for 74 s, at 11.3 ms against 3.5. It now also judges each gateway,
and each 15 s. On the recorded histories that fails seed 2021, and passes three runs of seed 1002.

A proxy cannot drop single samples without parsing them, and gateways send again what a reset connection lost. So
"90% lost" is two things: nine packets in ten reset their connection, and the planners' files are cut to a tenth.

## Planted bugs

Each was a patch of one line to a scratch copy of the server. All ran with `--seed 1 --reads 80 --writes 25`.

| Bug | Faults | Result |
|---|---|---|
| Stale snapshot: a gateway reuses its catalog if a round began in the last 5 ms | `kill` | 45 of 2,522 freshness checks failed, some before any fault |
| Dropped store: an unreachable shard gives an empty page | `store-down` | 185 of 2,488 answers wrong, 13 updates not serializable, 8 acknowledged updates without effect |
| Skipped fsync in the staging log | `power-cut` | No recovery from the first episode: every replica waited for committed batches that none held |
| No incarnation check in the ledger | `late-commit` | No recovery from the first episode: a late commit named a batch that every voter had lost |

All four were planted again in 9049985, and caught in the first episode. The dropped store also spoiled backups. A fifth,
a guard that always renews, with the search stopped once a plan was learned, broke Plans under `misleading`: 5.4 ms against
2.6, for the shape asked once a second too.

Both losses of data showed as a store that refuses queries, not as wrong answers, since the links
between commits keep a replica from skipping one.

The missing incarnation check **survived three episodes** of the first `late-commit`. It needs a blind
write with no key whose commit is in the network as the gateway dies, and at 25 writes a second there
was usually none. The fault now begins 100 such writes on that gateway first.

## What it found in the server

| Seen | Cause | Fix |
|---|---|---|
| In three runs a restarted gateway hung for good, with the replicas in its process | Two threads initialised Jena's classes in opposite orders. Only a start under load shows it. | Jena is loaded on one thread before the gateway listens. |
| `cluster split` failed one to three queries | They gave up after three tries in 150 ms, while the new shards opened. | They wait for a copy that is getting ready. |
| In a partition, a write was answered 5.5 s after its deadline | The gateway waited out the ledger's retries, and then those of the abort. | It waits 3 s past the deadline, then says that the outcome is unknown. |
| On a cold or flooded gateway, new connections got no answer for 20 s while old ones took 2 s (seeds 1001, 1002) | It accepted one connection in a turn of its loop; see below. | 4d41334 |
| In a flood, 47 queries ran into their deadline, and for 6 s none was refused (1002) | Requests that were slow for want of CPU counted as stuck, and made way for more. | aba35cc |
| 429s after 3 to 6 s (1001, 1002) | A query that had run for seconds was moved to a congested store's queue, and refused there. | 7cc3ac5 |
| Wrong answers for about a second after `rot`, in two runs | Segments were mapped, and reads check nothing until the scrub sees the file change. | Segments are private, checked copies. |

For the last, a checksum on each read was not built: a cached probe takes about 100 ns and touches
several blocks. On 6 million edges, with both builds running at once on a busy machine, cold probes
took 916 to 1,256 ns mapped and 899 to 1,213 ns copied. The price is memory that the kernel cannot
reclaim, so copies have a budget. Segments past it are now read through checked pages.

## The test that was weakened

After seeds 1 and 2 broke Prompt on a cold cluster, the checker's nodes were given `-XX:TieredStopAtLevel=1`, to save CPU.
That weakened it: compiling is what makes a cold gateway slow, and users' nodes do compile. With the option gone, the very
first run (1001) broke Prompt 455 times.

Seeds 601 and 803 had shown the same signature, latencies in two groups, and 248cb40 had "fixed" it by raising Netty's
`maxMessagesPerRead`. They then passed, on a less busy machine. But with epoll, Netty ends its accept loop when the last read
was not of the size attempted, and for an accept those are a file descriptor and 1. With 40 connections waiting it took one
in each of 40 turns; with `respectMaybeMoreData(false)`, all in one. A repeat that passes does not prove a fix.

The fix to `cluster replace` for mounted disks (c4f73b1) is sound, but its fault had three gaps. It hit only voters. The
disks had no `lost+found`, so that branch never ran. And a node that `replace` started had no libfaketime, so later clock
jumps on it did nothing. All three are closed.

## Seeds that once failed

| Seeds | Check | Cause | Repeated unchanged |
|---|---|---|---|
| 1, 2, 4 | Explicit | The checker read `code`, not `outcome` | 1 and 2 pass on 93cdde7, 4 on 73e8ace |
| 1, 2, 601, 803 | Prompt | Cold starts; probably the accept loop | Pass on 93cdde7 or 1133d37, but without the optimising compiler |
| 6 | Prompt, Available, Recovers | Jena's class initialisation | Passes on 73e8ace |
| 200, 203 | Available | Queries during `cluster split` | Pass on aba35cc, and 200 on 73e8ace |
| 201 | Recovers | `cluster replace` could not rename a mount point | Passes on 93cdde7 |
| 202, 204 | Exact | Damage to mapped segments | Pass on aba35cc |
| 601 | Prompt | A write waited out the ledger's retries | Passes on 1133d37 |
| 1001, 1002 | Prompt, Quick, Available | The three causes above | 1001 passes on 7167195, 1002 on 73e8ace and 48dd9d5 |
| 1004 | Quick | A cold gateway's loop turns so seldom that its queue's timer is seconds late | Fails again on 73e8ace, which only loads classes beforehand; passes on 48dd9d5, which refuses ahead of other work |

Repeats on aba35cc kept the nodes' old options. Those on 73e8ace did not.

## The first two hours

Fifteen seeds on 73e8ace, 2ceee23 and 48dd9d5 gave 1,098,524 exact answers and lost none of 221,644 writes, but eight broke
another promise. Every run had `--duration 8m --loop-disks --faketime`.

| Seeds | Faults | Cluster | Failed checks |
|---|---|---|---|
| 2001, 2002, 2003 | Network and disks; outages and floods; all | 7, 6 and 5 nodes | 2003: 5 Available |
| 2011, 2012, 2013 | Changes while serving | 6 nodes; a process a role, with relays; five replicas | 2011: 6 Quick. 2012: 5 Quick |
| 2021, 2022, 2023 | Samples; planners and misleading; network | A process a role; 2023 with relays | 2021: Plans, 1 Available. 2022: 3 Quick, 7 Available |
| 2031, 2032, 2033 | Disks, and network in 2032 | Reads from disk; three cells; reads from disk | 2031: 3 Quick, 1 Available |
| 2041, 2042, 2043 | Outages and floods; network and disks; those together | Relays; five replicas; 3 nodes | 2042: 9 Quick, 64 Available. 2043: 2 Available |

Repeated unchanged on 48dd9d5, seed 2031 passed. Seeds 2011, 2012, 2021 and 2042 failed Available 2, 1, 256 and 7 times, and 2021 failed Quick
once, all on the cold cluster: a gateway that has just started still admits more than it can finish.

That repeat of 2042 also gave 209 wrong scans and 25 wrong backups, all from one literal with `no4e` for `note`. `rot` had hit
a gateway's scratch file for a running load. Those files had no checksum, so the damage went into a segment under a new one. Such
a file lives for about a second, and the first run of the same seed had missed it. So a clean run says little about short-lived files.
Each block's checksum now stays in memory (cf5f690), and a test flips every bit of such a file.

## What the checker could not see

Listing the manual's guarantees afresh showed five holes.

| Hole | Closed by | It showed |
|---|---|---|
| One flip at a random moment seldom meets a short-lived file: 21 episodes of `rot` (seed 3001) hit no file of a gateway's. | `decay` looks every 3 ms, and hits each kind every few seconds, also open files with no name. | No wrong data. A load segment damaged on the gateway stalled its load for 10 s, and the error blamed a sound store. |
| No answer was long enough for a gateway's notes to reach a file. | `mid-answer` | Answers with damaged notes were broken off; the others went on from another copy. |
| A write could fail with no fault at all, and a gateway could refuse every query. | Writable, and a limit on the time between answers | In five recorded histories 14 to 85 conditional updates had run into their deadline on a cold cluster. In seed 3002 that went on for 33 s, 24 s longer than for queries. |
| No client hung up during a load. | `hang-up` | Nothing |
| No changing data could be joined on a mirror's nodes, and no query had `EXISTS`. | `mirrored-join` | Nothing |

New traffic comes only with the new kinds, so older seeds keep their workload.

The first long answer was the product of two lists of 450 values. It tested nothing, because the planner fetched both lists and
multiplied them at the gateway. That showed only because the fault logs which files it hit.

Two bugs were planted in 80031e9, for paths that were new. A join on a mirror that does not wait for the second shard's last commit
spoiled 12 answers in two episodes of `mirrored-join`, and no other shape noticed. A head start that is kept without
being validated spoiled 134 answers in 25 s.

## The second two hours

They gave 1,434,592 exact answers and lost none of 285,691 writes. Every run had `--duration 8m --loop-disks --faketime`.

| Seeds | Faults | Cluster | Failed checks |
|---|---|---|---|
| 4001, 4002, 4003 | Network and disks; outages, floods and network; drawn from all | 7 nodes with a relay; 6; 5 with a relay | |
| 4011, 4012, 4013 | Changes while serving | 6 nodes; a process a role, with relays; five replicas | 4012: 1 Quick. 4013: 1 Available |
| 4021, 4022, 4023 | Samples; planners and misleading; network and mirrored joins | A process a role; the last two with relays | 4022: 1 Writable |
| 4031, 4032, 4033 | Disks and decay; network and disks; decay, long answers and mirrored joins | Reads from disk; three cells with relays; reads from disk | |
| 4041, 4042, 4043 | Outages and floods; network and disks; those together | Relays; five replicas; 3 nodes | |
| 4051, 4052, 4055 | Network and disks; long pauses and outages; disks and decay. All with `reload`. | A process a role, with relays; 6 nodes with a relay; reads from disk | 4055: 4 Writable |

In the first five rows, the third seed ran on 32d81db and the others on 805131b. The last row, and one unchanged repeat each of 4012 and 4022, ran on 25d9ccf.
Those two had failed by one request each, so a repeat that passes says little about their fixes.

The seeds of the first two hours that had failed on a cold or flooded gateway (2003, 2011, 2012, 2021, 2022, 2042, 2043), and 3002, each
passed one unchanged repeat on a commit from 78c73fc on, under the stricter checks.

In 4055 `slow-disk` met the member that had just become the ledger's leader. Writes on both gateways took as long as each freeze, blind ones
too, while queries went on. So a leader seems to keep its post, and to hold commits up, while its own log cannot be synced. It now [hands over](ledger-leader.md).

## Tokens, graphs, cancellation and rebuilds

These were promised, but had met no fault. Three clients (`--clients`) and two kinds (`slow-leader`, `lost-ledger`) were added.
A PUT does not commute with other writes, so a graph has one write at a time, and is only read after one that is in doubt.
Three bugs were planted in one copy of 87e8bc5, and each caught in a minute: a gateway that remembers grants, a cancel that does
nothing, and a PUT that does not replace.

Seeds 5001 to 5017 ran while the server was still changing, after one trial, 4901. Seed 5015 never started, for want of nodes for its cells. These failed:

| Seeds | Seen | Cause | Since |
|---|---|---|---|
| 5004, 5006 | An update sent to `/sparql` got a 503 with no `outcome` | Its token was checked before the request was known to be a write | 35ed0ef; 5004 passed one repeat |
| 5005, 5008 | With every member wiped, 157 stale answers in 5005, and writes refused with 400 | The empty ledger served for 0.8 s, and a gateway took its version 0 as confirming its own catalog | 8e90ccf; 5005 passed one repeat |
| 4901, 5008 | A rebuild lost one acknowledged write in each | Its replicas were killed with the whole ledger, milliseconds after the acknowledgement | **Not fixed**: that needs a further synced round in every write. The check stays strict. |

## The first release's last check

Every run had `--loop-disks --faketime` and four cores, with five on a machine. Six more runs on 0f2222e failed, as told below, and are not counted.

| | On 0f2222e | On 3808263 |
|---|---|---|
| Runs | 13 new seeds and two repeats | Three new seeds and one repeat |
| Faults | 152 minutes, 275 episodes, every kind and client | 41 minutes, 82 episodes, every client; no `long-pause`, `planners-down`, `samples-*`, `layout` or `lost-ledger` |
| P1, P3: answers, all exact and fresh | 2,126,835 | 619,105 |
| Backups and restores, likewise | 450 | 123 |
| P2: acknowledged writes, none lost or applied twice | 380,703 | 111,067 |
| Refused writes, none applied | 69,127 | 11,381 |
| P4: comparisons with the baseline, none worse | 2,455 | 580 |
| P5: refusals, each within 3 s | 329,515 | 79,630 |
| Requests with live and with revoked tokens, all rightly judged | 14,528 and 15,131 | 7,675 and 7,474 |
| Cancelled queries, all stopped | 1,192 | 568 |
| The pause in writes under `slow-leader` | 0.7 to 1.1 s | 0.7 to 1.0 s |
| Failed checks | **One**: a `POST /tokens` failed with no `outcome` (seed 8105) | None; 8105 is the repeat |

| Name | Options |
|---|---|
| NET | `kill,restart,pause,partition,one-way,split,delay,loss,clock` |
| DISK | `full-disk,slow-disk,empty-disk,rollback,flip,cut-short,rot` |
| OUT | `gateway,late-commit,store-down,ledger-down,crash-all,power-cut,surge,flood` |
| CHANGES | `split-shard,move-copy,read-only-copy,mirror,upset-change,add-store,add-gateway,replace,replace-ledger,drain,rebalance,rolling-restart` |
| CLIENTS | `--clients graphs,tokens,cancels` |
| COLD | `--java-options=replica=-Dhindsight.segmentMemoryMib=0` |

The lists of 4013 and 4055 had not been kept, so theirs are reconstructed, and their episodes may differ from those that failed. Those two had
`--duration 8m`. The rest had `--duration 10m`, and `-Xms512m` for gateways and ledger members (in 8106 and 8107, for relays too).

| Seed | `--faults` | Other options | Result |
|---|---|---|---|
| 4013 | CHANGES | `--replicas 5 --nodes 9` | Passed |
| 4055 | DISK`,decay,reload` | COLD | Passed |
| 8101 | CHANGES | `--nodes 0 --relays 3` CLIENTS | Passed |
| 8102 | OUT`,`NET | CLIENTS | Passed |
| 8103 | `samples-delayed,samples-lost,samples-cut` | `--nodes 0` | Passed |
| 8104 | `lost-ledger,layout,add-store,slow-leader` | `--nodes 0 --shards 1 --relays 1` CLIENTS | Passed |
| 8105 | NET`,`DISK`,slow-leader` | `--replicas 5 --nodes 9` CLIENTS | A checker fault; stalled; **1 Explicit** |
| 8106 | `planners-down,misleading,long-pause` | `--nodes 0 --relays 2` | Passed |
| 8107 | NET`,`DISK`,slow-leader` | `--nodes 12 --cells 3 --relays 1` | Passed |
| 8108 | `decay,mid-answer,hang-up,mirrored-join,reload,flip,rot,power-cut` | COLD CLIENTS | Passed |
| 8109 | OUT`,`DISK`,slow-leader` | `--nodes 3` CLIENTS | Passed |
| 8110 | CHANGES`,layout` | CLIENTS | Stalled; passed |
| 8112 | OUT`,slow-leader,delay,loss` | `--replicas 5 --nodes 9` | Stalled; passed |
| 8114 | `lost-ledger,layout,power-cut,long-pause` | CLIENTS | Stalled; passed |
| 8115 | NET`,`OUT | `--nodes 0 --relays 3` CLIENTS | Stalled; passed |

**The checker fault.** `full-disk` filled a disk, a merge failed and deleted its unfinished file, and the checker, finding free space, reported its own
`fallocate` as a failure to recover. It now fills again (6cdf07e).

**The stall.** The machine ran short of memory, and for over four minutes hardly any process ran, the checkers included. Five runs were under way.
Seeds 8105, 8110 and 8114 broke Prompt, Available and Writable thousands of times, and the last two Quick. In 8112 and 8115 a command timed out, and 8115 left no history.
Every violation lies in those minutes, and the four histories hold no wrong data. Each seed ran once more, on 6cdf07e, with heaps of at most 2 GB for
gateways, 1 GB for ledger members and 512 MB for relays (`-Xms256m`). An earlier start of the whole check had run out of memory before any load began.
One repeat of 8110 was stopped midway, with no verdict, to spare memory.

**The failure.** In a `split`, one `POST /tokens` got the code `WRITE_OUTCOME_UNKNOWN` with no `outcome`. The check takes a change of tokens either as a write, which
needs an `outcome`, or not, and then it may not have a write's code. Nothing was lost. The check was left as it is, and 3808263 gives those changes an `outcome`.

Four runs on 3808263 passed, each with `--duration 10m`, CLIENTS and the smaller heaps. All 32 changes of tokens that got a 503 had an `outcome`, though none was unknown, as the one that failed had been.

| Seed | `--faults` | Other options |
|---|---|---|
| 8105, repeated | As above | As above |
| 8201 | NET`,`OUT`,slow-leader` | |
| 8202 | CHANGES`,split,ledger-down` | `--nodes 9 --relays 3`, and 1 GB for relays |
| 8203 | DISK`,decay,mid-answer,hang-up,mirrored-join,reload,misleading` | COLD |

Seed 6004, with four relays and all kinds, has no clean run. A stray `HINDSIGHT_TOKEN` failed its backups, then it was killed for memory, and then it broke Prompt, Quick and Recovers in the same stall.

## Serving copies

Once a copy answers nearly every query, the old checks pass without touching a store: a lost write would still be read back from a gateway, `mid-answer` would kill
a replica that nobody reads, and P3 would never come up. So the checker changed in four ways.

- **Both paths, always.** The old streams stay as they were, and others add half as many queries again with `copies=off`. Receipts and the last read come from the
  stores, after a last read from each gateway's copy. P4 is five contests: default and uncached, each against the baseline with and without copies, and the stores against their own baseline.
- **Rights are part of a query's identity.** The model keeps each answer once for each set of hidden stores, so a leak or a hidden row is an inexact answer like any other. Each such
  question is first sent to the same gateway with all rights, to fill its caches. New shapes have `NOT EXISTS`, `GRAPH ?g` and a path, where a wrongly empty pattern *adds* rows.
- **A run says what it is meant to exercise.** It fails unless 50 answers came by each route of `--served`, and `--rebuilds` copies were replaced.
- **Faults for copies:** `miss-feed` (33 MB of commits, where the feed keeps 24), `spoil-copy`, `store-life`, and a stream of updates too large to travel with their records.
  The gateway whose copy is spoiled is *not* excused from any check, since I14 says that this costs only time.

`mirrored-join` went with mirrored joins: a mirror now answers only when its home is unwell, which that fault never brought about. A failed change of tokens must now name its `outcome`.

### Planted bugs in copies

Each was one line, on 609e225, in a run with no fault: `--duration 0s --settle 20s --nodes 3 --shards 1 --reads 80 --writes 20 --clients rights` (25 s for the first).

| Bug | Seed | First wrong answer | Wrong answers |
|---|---|---|---|
| A copy skips every 200th version | 9003 | 1.8 s after the first skipped write; the report names that write | 147 of 7,686 |
| A store that is not covered is read as empty (`--no-copy gamma`) | 9004 | The first answer from a copy | 2,642 of 6,596, and 1,010 that no copy should have given |
| Every token sees the second store's graphs in a copy | 9005 | 2.2 s after the first answer from a copy | 113 of the 318 to such tokens, and no other |

### Runs

All had three cores of a machine that other builds kept full, and `-Xmx` of 1,200 MB for gateways. So from 3% to over half of the queries were refused, and the limits of time say little.
None had `--loop-disks` or `--faketime`.

| Seed | Commit | Setting and faults that were drawn | Episodes | Answers | Result |
|---|---|---|---|---|---|
| 9001 | Before 609e225 | The old checker; `decay`, `rot`, `reload`, `split-shard`, kills, a pause, a partition | 8 | 21,545 | **3 Writable** |
| 9002 | 609e225 | `spoil-copy`, `miss-feed`, `split-shard`, `reload` | 4 | 37,160 | Passed |
| 9006 | 5c4ba5e | `--no-copy gamma`; four rebuilds of the ledger, `miss-feed`, `mid-answer`, `add-store`, `split-shard` | 8 | 25,645 | Passed |
| 9007 | f144a94 | Four gateways with `--copy-memory 1200k`; pauses, partitions, delays, kills, `reload`. 5,360 forwards, 17 copies replaced | 9 | 44,297 | Passed |
| 9008 | 8306f77 | Copies kept on disk; `rollback`, `flip`, `crash-all`, `spoil-copy`, `miss-feed`, a rebuild | 7 | 26,836 | Passed |
| 9009 | 1c8f4b7 | `--replicas 1`; `store-down`, `flood`, `misleading` | 4 | 33,157 | Passed |
| 9010 | d9593e1 | `store-life`, `upset-change` | 4 | 27,735 | Passed |
| 9011 | b0f312f | Three relays, four gateways with `--copy-memory 1500k`; `store-life`, `miss-feed`, `spoil-copy`. 4,614 forwards | 3 | 31,478 | **1 Writable** |
| 9012 | c159d1c | The default layout; `flood`, `store-down`, `planners-down`, `flip`, `crash-all` | 4 | 26,793 | Passed |
| 9013 | db23975 | Four gateways with `--copy-memory 1200k`; `loss`, `split`, `one-way`, `restart`, `reload`. 2,605 forwards | 5 | 18,692 | **14 Writable, 4 Available** |

No answer was inexact, stale or leaked, and no acknowledged write was lost. P4 held in 1,226 comparisons, in 9002, 9007, 9009 and 9012.

The three failed runs are alike. With no fault, in the first 30 s of load on a cold and overloaded cluster, conditional updates ran into their deadline and were not refused
with a 429. In 9013, at a load average of 60 on 32 cores, four scans did too. That is not mended, and the check was left as it is.

### What reading and the logs found

The worst was found by reading the code, and no run could have met it.

| Found by | Fault |
|---|---|
| Reading, then by hand | **A wrong answer.** A gateway took its copy on disk for part of a new history, after all other nodes had been wiped and loaded again. It compared only versions, and those repeat. Since db23975 the same steps give the right answer. |
| Reading | The same for a store that was dropped while the gateway was stopped. 075cd0d mended it, and `store-life` now does just that. |
| The logs of 9002 | While the first holder's builds failed, a healthy gateway waited for it, 50 s here and up to 15 minutes. Mended in 624e837. |
| The logs of 9008 | After a rebuild of the ledger, with its counts at zero, 5 MiB "did not fit" in gigabytes, and both copies were cut down for one round. Not tried again since. |


### What the checker cannot see now

- **`misleading` no longer misleads.** With the order chosen during the run, the forks give nothing to learn ("no plan is learned", seed 9009). P4 is still compared, but a guard
  that always renews would now pass. It needs a new trap.
- **A write that is seen and then dropped.** A rebuild may drop a write that was never acknowledged. A query could once see only what some replica had applied, which a rebuild keeps;
  now a copy can show it first. The checker would call that inexact, and was left so. It did not happen in five rebuilds.

## The second release's last check

It was made by a reader who had written none of the code or the checker, and the checker was not changed for it. Local runs had all four clients, `-Xmx` of 1,200 MB for gateways,
and three cores with `--reads 60 --writes 15`, or four with the default rates (marked *). The machine's 32 cores were shared, at the load average shown, so many requests were refused. None had `--faketime`.

| Name | Options |
|---|---|
| COPIES | `--nodes 4 --rebuilds 1 --faults miss-feed,spoil-copy,restart,gateway,rollback,flip,crash-all,split-shard,reload,store-life,mid-answer` |
| GROUPS | `--nodes 4 --gateways 4 --shards 1 --copy-memory 1200k --served copy,mixed,forwarded,stores --rebuilds 2 --faults pause,partition,one-way,split,loss,delay,gateway,miss-feed,spoil-copy,reload,store-life` |
| LEDGER | `--nodes 3 --no-copy gamma --served copy,mixed,stores --faults lost-ledger,rolled-back-ledger,lost-ledger-and-gateways,crash-and-lost-ledger,add-store,upset-change` |
| SINGLE | `--nodes 0 --shards 1 --replicas 1 --gateways 4 --copy-memory 1200k --served copy,forwarded,stores --faults store-down,planners-down,flood,misleading` |
| DISKS | `--relays 3 --loop-disks --faults full-disk,slow-disk,slow-leader,power-cut,decay,miss-feed,ledger-down` |
| MACHINES | `--url`, on 16 one-core virtual machines with TLS and 20 million edges: 13 gateways with replicas, and the ledger. `--stores drugs,genes,targets --clients graphs,rights,tokens --reads 150 --writes 30` |

In MACHINES a gateway and the ledger's leader were each killed and paused, and then all 16 lost power at once. In 9301 and 9302 a gateway and the leader also lost power alone. In 9302 and 9303 all replicas of one
store were paused, and `bench run --rate 600` ran beside. In 9303 two ledger members were killed together, by mistake, so the ledger was down until after the power cut. No machine was cut off, and `--url` judges neither time nor availability.

| Seed | Commit | Setting | Minutes | Load | Answers | Acknowledged writes | Result |
|---|---|---|---|---|---|---|---|
| 9205 | 1a61225 | SINGLE | 6 | 39 to 59 | 67,604 | 6,504 | **63 Available, 5 Writable, 2 Quick** |
| 9206 | 1a61225 | DISKS | 6 | 43 to 61 | 43,152 | 5,880 | **1 Writable, 2 Quick** |
| 9301 | A build from before 1a61225 | MACHINES | 7 | | 129,381 | 11,774 | Passed, but see the graphs below |
| 9212 | dc3e0c8 | COPIES | 5 | 29 to 64 | 41,947 | 4,856 | Passed |
| 9213 | dc3e0c8 | GROUPS* | 4 | 33 to 58 | 130,957 | 11,730 | **1 Writable** |
| 9214 | dc3e0c8 | LEDGER | 5 | 29 to 65 | 27,351 | 3,437 | **4 Revoked** |
| 9401 | 243b79b | Defaults* | 5 | 54 to 72 | 122,596 | 12,225 | Passed |
| 9403 | 243b79b | GROUPS | 5 | 52 to 71 | 55,244 | 6,612 | **1 Writable, 2 Plans, 1 Copies** |
| 9405 | 243b79b | SINGLE* | 5 | 19 to 61 | 209,472 | 18,101 | **1 Copies** |
| 9406 | 243b79b | DISKS | 5 | 59 to 73 | 26,527 | 3,698 | **3 Writable** |
| 9302 | 243b79b | MACHINES | 7 | | 118,532 | 10,647 | **113 Explicit** |
| 9501 | 8942ad4 | Defaults* | 4 | 51 to 93 | 84,132 | 8,095 | **246 Quick, 1 Available** |
| 9502 | 8942ad4 | COPIES | 5 | 14 to 93 | 37,886 | 5,023 | **1 Quick** |
| 9503 | 8942ad4 | GROUPS | 4 | 17 to 93 | 49,828 | 5,730 | **12 Writable** |
| 9504 | 8942ad4 | LEDGER* | 5 | 14 to 93 | 66,371 | 6,874 | Passed |
| 9303 | 8942ad4 | MACHINES | 5 | | 71,890 | 6,215 | **1 Explicit** |

SINGLE and DISKS were not run on 8942ad4.
No answer was inexact, stale or leaked from a hidden store, and no acknowledged write was lost or applied twice.

| Seeds | Seen | Cause | Since |
|---|---|---|---|
| 9214 | A revoked token worked again, after the ledger was rolled back and rebuilt | Without TLS, a rebuild kept the old ledger's tokens | 8942ad4. The same steps by hand give 200 before it and 401 after. |
| 9301, 9302 | Reads and writes of one graph ran into their deadline, and took the gateways' time from others. A graph of one triple took 900 ms from a copy, and 68 from the stores. | A copy has no index by graph, and read all 20 million rows. Local runs have too little data to show it. | 8942ad4 asks the stores, and 504s before any fault fell from about 50 in 15 s to one or none, after the first 15 s |
| 9205 | A flood on a replica that had just started gave 503s and 504s | A busy replica was called unreachable after 4 s | 243b79b; the flood of 9405 passed |
| 9205, 9206, 9501, 9502 | 429s took over 3 s. In 9501 a scan was also broken off. | Not traced. | **Open** |
| 9205, 9206, 9213, 9403, 9406, 9503 | Conditional updates got a 504 and not a 429, in 9406 on a warm cluster. In 9503 a load also ran out of time. | [Waits under overload](long-updates.md) | **Open** |
| 9403 | One gateway used no copy for over 20 s, and one shape's median was twice the stores' baseline | The data outgrew `--copy-memory`. Builds did not fit, and the groups changed in five rounds running. | [Copies are replaced while they fit](placement.md#data-that-grows); the seed passed once, and then failed again, since a copy that had stopped growing hid its group's size |
| 9405 | One gateway used no copy 60 to 65 s into the run | Probably the checker: it counts the first calm minute from its own start, and the load began at about 45 s | Left as it is |
| 9302, 9303 | After the power cut, errors named the store `literature`, as the manual says they may | The checker knows only the stores of `--stores` | Left as it is |

After a power cut of all machines, writes came back in 33 s (9301). The copies were built anew, which took two to four minutes, and the stores answered meanwhile, with many refusals.
In 9303, while one store was paused and the ledger was down, about 440 refusals took over 3 s; `--url` does not judge that.

By hand: on dc3e0c8 a `--no-copy` store's text was in no folder of a gateway or of the ledger, while another store's was in all. On 8942ad4 a copy left from a wiped cluster was not used.
The three planted bugs were caught again on dc3e0c8, with 92, 2,846 and 137 wrong answers (seeds 9217 to 9219).

Reading the checker's changes for copies found no older check loosened. Three of the new ones are lax: after a rebuild, every 401 to a token for some stores is excused; one answer from a copy shows that a gateway uses them;
and a gateway's last read stops unremarked at its first failure. Nothing checks that a pause moves no data, that a lost zone leaves holders, or that a copy keeps within its limit.

## The failing seeds again, and the checker's gaps

The causes of the open P5 faults are in [admission](admission.md#one-budget-and-three-causes-that-were-elsewhere). Each seed then ran once, with its setting, minutes and cores as above, beside builds and other clusters on the same cores.
These runs were made by the one who changed the server and the checker.

| Seed | Setting | Load | Answers | Acknowledged writes | Result |
|---|---|---|---|---|---|
| 9503 | GROUPS | 34 | 51,048 | 6,151 | Passed |
| 9205 | SINGLE | 46 | 65,612 | 7,646 | Passed |
| 9501 | Defaults* | 48 | 134,603 | 13,685 | Passed |
| 9502 | COPIES | 48 | 41,567 | 5,606 | Passed |
| 9406 | DISKS | 60 | 38,660 | 5,508 | Passed |
| 9206 | DISKS, on code with rounds and the last change to lanes | 55 | 54,063 | 7,486 | Passed |
| 9013 | GROUPS for 4 minutes, on that code; its first options were not kept | 54 | 49,730 | 6,732 | Passed |
| 1 | Three nodes and the checker on **one** core, `--reads 10 --writes 3 --faults pause` | 58 | | 512 | **2 Available, 1 Writable** |

The last failed by two scans and one update of 344 entries, all of which began in the load's first seconds. Nothing shows yet, that early, how slow the cluster will be.

| The checker | Now |
|---|---|
| Counted the first calm minute from its own start | From the load's |
| Excused every 401 to a token for some stores after a rebuild | Only for a token that was made before that rebuild ended |
| Took one answer from a copy as using copies | 80% of those that may, or 20% where copies cannot hold all |
| Stopped a gateway's last read at its first failure | Tries for a minute, and fails the run if it cannot finish |
| Knew only the stores of `--stores` | Asks a gateway for the others. Not run against `--url`. |
| Did not check a copy's limit, or that a pause moves none | Samples the size each second, and compares the groups' holders around a pause. The first form never compared, since the load adds a predicate every 3 s. |
| Got no plan learned for `misleading` | Also asks about forks whose hubs are too short for a run to notice. A plan was learned in the one run so far (seed 9009, three nodes), and P4 held. A guard that always renews was not planted. |
| Counted its own cold start as the gateways' time | Warms its client first |

## The check after unstaged writes

It was made by a reader who had written none of the code or the checker, and who changed neither. All runs had four clients and `-Xmx` of 1,200 MB for gateways, and those on three cores `--reads 60 --writes 15`.
Up to five ran at once on 32 cores, so many requests were refused. Minutes are `--duration`. The settings are those above, and:

| Name | Options |
|---|---|
| UNSTAGED | `--nodes 3 --gateways 3 --reads 60 --writes 120 --faults lost-ledger,rolled-back-ledger,crash-and-lost-ledger,late-commit,delay,partition,one-way,kill,empty-disk,rollback,split-shard,replace` |
| RELAYS | `--nodes 4 --gateways 3 --relays 3 --reads 100 --writes 80 --faults rolled-back-ledger,lost-ledger,store-down,ledger-down,pause,split,loss,delay,gateway,late-commit,move-copy,store-life` |
| SAMPLES | `--nodes 0 --shards 1 --replicas 1` |

Warming the checker's client changes its timing, so the seeds that had failed ran under the **old checker**, that of 3cd6e8a. The two runs of 9403 were both planned beforehand; the failure stands.

| Seed | Commit | Setting | Minutes | Cores | Load | Answers | Acknowledged writes | Result |
|---|---|---|---|---|---|---|---|---|
| 9601 | e8c4c82a | UNSTAGED | 5 | 4 | 39 to 85 | 34,495 | 24,563 | Passed |
| 9602 | 95141e4c | RELAYS | 5 | 4 | 34 to 56 | 61,102 | 17,733 | Passed |
| 9603 | 95141e4c | SAMPLES, `--reads 100 --writes 20 --faults samples-delayed,samples-lost,samples-cut,misleading` | 4 | 4 | 11 to 35 | 75,507 | 5,973 | **1 Plans** |
| 9701 | 305aec47 | Defaults | 5 | 5 | 57 to 102 | 134,755 | 11,753 | Passed |
| 9702 | 305aec47 | COPIES | 5 | 5 | 10 to 104 | 151,773 | 14,105 | Passed |
| 9703 | 305aec47 | GROUPS | 5 | 5 | 10 to 104 | 190,315 | 16,973 | Passed |
| 9704 | 305aec47 | LEDGER | 5 | 5 | 10 to 104 | 91,898 | 8,282 | Passed |
| 9705 | 305aec47 | SINGLE | 5 | 6 | 46 to 100 | 224,219 | 18,264 | **4 Copies** |
| 9706 | 305aec47 | DISKS | 5 | 6 | 10 to 104 | 128,759 | 13,020 | Passed |
| 9707 | 305aec47 | UNSTAGED | 5 | 5 | 30 to 83 | 52,168 | 39,352 | Passed |
| 9708 | 305aec47 | RELAYS | 5 | 5 | 45 to 84 | 70,333 | 20,517 | Passed |
| 9709 | 305aec47 | SAMPLES, `--faults samples-lost,samples-cut` | 4 | 6 | 52 to 83 | 157,156 | 13,104 | Passed |
| 9403 | 305aec47 | GROUPS | 5 | 3 | 10 to 104 | 58,153 | 6,556 | **1 Available** |
| 9403 | 305aec47 | GROUPS, old checker | 5 | 3 | 29 to 84 | 57,648 | 6,380 | Passed |
| 9205 | 305aec47 | SINGLE, old checker | 6 | 3 | 47 to 102 | 63,313 | 6,042 | Passed |
| 9406 | 305aec47 | DISKS, old checker | 5 | 3 | 46 to 100 | 47,119 | 5,525 | Passed |
| 9501 | 305aec47 | Defaults, old checker | 4 | 4 | 47 to 84 | 152,759 | 13,820 | Passed |
| 9502 | 305aec47 | COPIES, old checker | 5 | 3 | 49 to 99 | 45,385 | 4,959 | Passed |
| 9711 | fd2ad6b1 | RELAYS | 3 | 5 | 30 to 49 | 29,686 | 8,677 | Passed |
| 9712 | fd2ad6b1 | `--nodes 4 --gateways 3 --relays 3 --writes 80 --faults lost-ledger,rolled-back-ledger,miss-feed,one-way,delay,loss,kill` | 4 | 6 | 19 to 49 | 80,670 | 14,110 | Passed |

Of 1,907,213 answers none was inexact, stale or leaked. Of 269,708 acknowledged writes none was lost or applied twice, through 13 rebuilds of the ledger. No refusal was slow.
fd2ad6b1 differs from 305aec47 only in relays. Seeds 9601 to 9603, 9709, 9711 and 9712 had a `--settle` of 20 s or less.

| Open | Seen | Our reading |
|---|---|---|
| 9403, P5 | A scan with `copies=off`, sent 0.1 s into the load, was broken off at its deadline | Four cold nodes and the checker shared three cores, and nothing had yet shown the gateway that it was slow. |
| 9705, I15 | No gateway used a copy during the 100 s that all planners were down | They were killed in the load's first seconds, before any placement, and the data did not fit. Only planners make groups. |
| 9603, P4 | In one of 921 comparisons, a shape's median over 15 s was 2.3 ms, against 1.8 with `cache=off&planner=baseline` | Both ran the baseline plan. Over the run a miss in the result cache took 3.2 ms against 3.0, and the rest is probably chance. Not traced further, or repeated. |

Seed 9403 had failed Copies for its author on a92ed168, which 305aec47 mended. That did not recur in our two runs, or in one by the mender.
The narrow forks do mislead: in 9603 the learned plan took three to four times as long as the baseline, and the medians were level after about 15 s. But in 9603 and 9709 the second episode got no plan learned.

The three planted bugs were caught on 305aec47, with 26, 3,038 and 133 wrong answers (seeds 9621 to 9623). On aa202607 the first and third were, with 140 and 129; the second patch no longer compiled, so that run had no bug, and passed.
On aa202607 a copy left from a wiped cluster was not used.

No limit in the checker has been loosened since 3cd6e8a, and the first calm minute rightly counts from the load's start. Of three losses in other tests, two were made good. No test now shows that the write gate spares a request that is over a second old.

Not checked: real machines and TLS, clock jumps, a second tier of relays, graph prefixes under faults, and which writes were unstaged or who delivered them. These clusters are small enough for the leader to deliver, so gateways did only when it failed to.
Nor were zones, the rate of falling back on the stores, or rights to write. The manual promises a 429 within a second, and the checker allows three. That a pause moves no copy was compared only five times.

## Failures with relays

One run of `LedgerLoad` with seven relays [had 1,566 failures](scale.md#relays), at a load average of 126, and kept no causes.
With causes counted, the same 112 clients and seven relays were starved on two cores, at 1,500 commits and 8,000 snapshots
a second. All 68,344 failures were commits, refused for a full queue or timed out, and commits do not pass through relays. No
snapshot failed or was stale. So the first run was probably short of CPU too.

## Wrong guesses

- Files to damage were first drawn evenly, and most hits fell on the many spare files of bulk loads.
  Now a kind of file is drawn first.
- A failed write's fate was first read from its `code`. It is in `outcome`, so deadlines were wrongly
  reported as unexplained.
- Seven clusters at once were expected to fit in 125 GB, going by resident sizes. ZGC commits about twice that. The
  machine ran out, and eight runs ended with no verdict. The six new seeds among them were run again. It happened twice more: each ZGC
  process commits a 64th of the machine's memory as it starts, and a run grows to 20 GB. Runs that share a machine need `-Xmx`.

## Real machines, on fd2ad6b1

Seed 9801, MACHINES, four minutes, with `bench run --rate 2000` beside it. The author of the snapshot rounds ran it, so it is not independent.
Each member was paused for 8 s, a gateway was killed, a zone was cut off for 20 s, and then all 16 were killed and started. Every promise that `--url` judges was kept, over 66,357 answers and 6,544 answered writes.
Time is not among those. While the zone was cut off, the driver's p99 was 1 to 2.5 s. After the restart, with no pause in the traffic, most queries failed for 70 s.

## Rebuilds, on fd2ad6b1

`--nodes 8 --faults crash-and-lost-ledger`, run by the same author. Seeds 9901, 9903 and 9904 made six rebuilds each, and 9905 and 9906 two. None of 30,687 acknowledged writes was lost. A time limit of mine ended 9902 before its verdict.

**9906 broke P1's check, and is open.** Two answers at version 349, both from a copy and 40 ms before every process was killed, had balances that the checker could not explain.
They probably saw a transfer that had committed, was never acknowledged, and was then dropped by the rebuild. That is a known gap of rebuilds, and unstaged writes may have widened it. It was not traced.

## The checker at the manual's limits

[What changed](bugs/checker-weaker-than-manual.md) was written by the one who made these runs. All had four cores of a full machine (9403 three), and each ran once.

The old seeds ran on d509d085, with its checker, which allows a 429 three seconds. The last column holds their histories to one second. 9705 first had six cores. The full options of 6004, 9902 and 9906 had not been kept:
6004 had `--relays 4 --loop-disks --faketime` and drew from today's kinds, and the other two had `--duration` 3m and 4m. Another cluster shared the cores of 9906.

| Seed | Episodes | Answers | Result | 429s after over 1 s |
|---|---|---|---|---|
| 9603 | 6 | 115,347 | Passed; its third round learned no plan | 0 of 625 |
| 9906 | 2 | 37,559 | Passed | **70** of 16,701, up to 1.4 s |
| 9403 | 13 | 59,256 | Passed | **14** of 1,724, up to 1.2 s |
| 9705 | 6 | 224,800 | Passed | **68** of 49,273, up to 1.4 s |
| 6004 | 6 | 118,198 | Passed | **40** of 77,716, up to 1.3 s |
| 9902 | 3 | 47,079 | Passed | **15** of 8,121, up to 1.3 s |

So five of them break the manual's second, mostly on a gateway that has just started. A lane may refuse a request until it is a whole second old, counted from its reading, which leaves nothing for the socket or the reply.

Seed 2169638, the three mishaps of `LedgerMishapsTest`, kept every promise.

### The ledger's rules, taken out

Each was one line, in a run of one episode (the last of three), two or three runs at a time.

| Taken out | Draw | Result |
|---|---|---|
| Commits to no shard are noted before they are acknowledged | Seed 68: only such commits, an old ledger, all stopped | Caught: a claim was lost |
| A rebuild takes homes from the dossiers | 471, with `homes` | Caught: 49 of 102 writes went elsewhere |
| Nodes compare eras | 56: an old ledger under running gateways | Caught: the ledger worked, refused a rebuild, and no gateway answered |
| An empty voter does not vouch | `old-ledger-and-empty-voter`, one store | Caught: 90 acknowledged writes lost |
| Logs have names | 471: a late member | **Passed.** The mishap now waits for that member and then kills the leader, and the repeat was caught: the member never became ready. That is in the wait, so the first run may only have been lucky. |
| A rebuild skips past the nodes' marks | 23: two rebuilds, no write between | **Passed.** No version came twice, so something else also makes it skip. |
| A gateway refuses to read a waived store | 289 | **Not caught.** Both gateways were among the late nodes. One now always stays; not repeated. |
| A query waits for a commit to be synced | 9906 on three nodes | **Not caught** in three rebuilds. The window is milliseconds. |
| The guard revokes (it always renewed, and the search stopped) | `misleading`, 9009 | Caught: 90 ms against 42 |

Not planted: the dossiers' proofs and keys, and the roll call of nodes outside the layout.

Those runs were starved, and most also broke the second for a 429. Three more ran beside the last, with nothing taken out, four clusters on four cores. **All three failed** on limits of time, among them scans and writes that ran into their deadline on a cold cluster.
With that, 471 and the empty voter lost nothing and recovered, and two rounds of `misleading` each learned a plan and kept P4. The empty voter's run showed the checker's own fault with backups of one store.
One earlier trial, seed 207, was stopped in its second episode to free the cores.

### `thrash` and `surge`

Each ran once, after the changes to the guard: 300,000 edges, one replica for each of 24 stores, and the driver on the same four cores. No answer was wrong and no request failed. No earlier release was run to compare.

| Scenario | Targets met | Missed |
|---|---|---|
| `thrash --rate 150 --copies-off` | 13 of 16, among them all about plans | In the pauses, queries that need neither store had a p99 of 688 ms, against 62 before, and those of the mirror 522 against 55. The p99 took 7 s to come back. Not traced; the wait for a paused store's commits would fit. |
| `surge` | 3 of 10 | 85% of the peak was served at twice the peak, but 35% at five times and 32% under clients that retry. Refusals had a p99 of 51 to 369 ms once sent. Latency was not back by the end at five times, and memory grew by 13%. |

### Two tiers of relays

Seed 17, `--nodes 17 --relays 17 --faults relays-down,clock --episodes 2`, on four cores. Two of the upper three relays were cut off, and a clock was put back 5 s. No query failed on a gateway that those spared.
The run **failed Available** once: before any fault, a scan on the cold cluster ran into its deadline and was not refused.

## The old seeds, with a 429 held to one second

Each ran once on 5093ba66, with its checker and the options above, alone on four cores (9403 on three) of a machine at a load average of 40 to 65. Gateways had `-Xmx1200m`.
6004 named the kinds of d509d085, and 9603 had `--settle 20s`. No answer was inexact or stale, and no acknowledged write was lost. **Four of the six failed P5.**

| Seed | Episodes | Answers checked | 429s after over 1 s | Result |
|---|---|---|---|---|
| 9906 | 3 | 52,217 | 0 of 18,376 | Passed |
| 9403 | 7 | 55,940 | 16 of 9,202, up to 1.3 s | **16 Quick**, while another node started |
| 9603 | 4 | 73,209 | 5 of 8,095, up to 1.3 s | **5 Quick**, in the load's first seconds |
| 9705 | 5 | 161,908 | 624 of 95,387, up to 2.0 s | **624 Quick**, most in `flood`; **782 Available and 33 Writable**, in the first 25 s; **3 Copies** |
| 9902 | 2 | 49,511 | 68 of 18,176, up to 1.4 s | **68 Quick, 19 Available, 1 Writable**, all but 13 Quick in the first seconds |
| 6004 | 4 | 128,199 | 0 of 37,094 | Passed |

The slow 429s of 9403 and 9603 look like the tail of a peak at 0.6 s, where a lane refuses its waiters. On full cores the way there and back then took up to 0.7 s.
The timeouts are [those of a cold start](bugs/cold-start-gives-timeouts.md). The copies were [a group that outgrew them](bugs/group-outgrows-copy-without-planners.md).

After [lanes came to refuse their waiters sooner](bugs/waiters-refused-late-on-full-cores.md), three of them ran once more, unchanged, on 0e392c68. 9603 had also passed once just after that fix.

| Seed | Load average | 429s after over 1 s | Result |
|---|---|---|---|
| 9403 | about 30 | 0 of 5,140 | Passed |
| 9603 | about 30 | 0 of 4,483 | Passed |
| 9902 | 30 to 97 | 0 of 22,590 | Passed |

The machine was less busy at their starts than before, so this says little about cold starts.
**9705 failed again** on 879f5aea, on four cores of a busy machine: 352 of 123,027 429s were late, and 94 queries and 11 writes timed out on the cold cluster.

## The rules that it had missed

Nearly every write touched several shards and predicates that all stores have, so a rebuild had many ways to learn of it. A **memo** is one triple with a new predicate. `ledger-mishap` leaves one in each store,
and a keyed update that matches nothing, and repeats their keys at the end. `unsynced-and-lost-ledger` holds a memo's staging acknowledgements in the proxy while its voters die, which makes a window of milliseconds certain.
It needs a store that the ledger, a gateway and another store can outlive, and is otherwise a plain `crash-and-lost-ledger`.

Each rule was one line of 5093ba66, in one episode with `--nodes 6 --replicas 1 --gateways 1 --stores alpha,beta --shards 1 --reads 4 --writes 2`. The third and fourth shared a run.

| Taken out | Draw | Result |
|---|---|---|
| A query waits for a commit to be synced | `unsynced-and-lost-ledger` | Caught: a memo was seen, and then gone |
| A rebuild uses the dossiers' proofs | The same | Caught likewise |
| A gateway refuses to read a waived store | `ledger-mishap`, 289 | Caught: 53 wrong answers |
| A rebuild uses the dossiers' keys | The same | Caught: a repeat got a new version |
| The roll call of nodes outside the layout | `moved-and-lost-ledger`, `--nodes 3` | Caught: 205 acknowledged writes lost |
| The command skips past the nodes' marks, proofs and epochs | `ledger-mishap`, 23 | **Passed.** The ledger also skips past the mark of any node that has objected to it, and one does before a command can start. |
| That, and the ledger's skip too | The same | Caught: the second rebuild never worked |

So the command's skip matters only if no node has reached the empty ledger. [The simulation](ledger-simulation.md) has that case: `RandomFaultsTest.noAimedLossOfTheLedgerBreaksAPromise` with `REBUILD_UNHEARD`.

With nothing taken out, just before 23e81201: `unsynced-and-lost-ledger` passed on eight nodes, and so did the seed of `LedgerMishapsTest`. Seed 591 of `ledger-mishap`, on one core, failed 11 Quick and 1 Available.
`moved-and-lost-ledger` [failed Explicit](bugs/empty-ledger-names-no-store.md), and passed its one repeat after that fix. Neither new kind runs in CI.

## The record after the last fixes

An independent test ran an earlier one's load and checker once on e5ee8a02. It adds tokens, backups, rollbacks, damaged files, clock jumps, relays and a learned plan that turns slow.
No answer was wrong and no acknowledged write was lost, in about 225,000 answers and 80,000 writes, with 27 faults besides those of the learning part. The slow plan was back at its baseline within 15 s.

**It failed the promise of quick refusals.** 64 heavy queries got 504 on gateways that had finished none, which is [open](bugs/heavy-burst-times-out.md).
The record has no `SERVICE`, console, copy groups, restores of one store or power cuts, and only 13 shapes of query.

## The kept log

An independent test of [the kept log](kept-log.md) held it to these promises, with this checker and with a second one, which replays every write on a model.

| About | Promise | Checked by |
|---|---|---|
| Snapshots | An answer is exact at one version, which has all that was acknowledged or seen before. Missing data gives a named error | Both |
| Writes | Atomic across stores and serializable. An acknowledged one outlives a minority of each shard and the whole ledger; a refused one never shows; a key applies once | Both |
| Service | A lost minority fails no request, and a dead store only those that need it. Replies come by the deadline, a 429 in a second | This one |
| Tokens | One works until it is revoked or a start is forced, and never again. Its rights hold. Homes and backups outlive the ledger | This one; `RevokedRootTest` |
| Recovery | Over half of the stores suffice for a cold start. Only the silent can be waived, and they rejoin by themselves. One with lost writes is fenced, and salvage brings them back | Both; fencing by this one alone |

### What changed in the tests

| Was | Is |
|---|---|
| `waive` waived every store | That must be refused; then just the silent are waived, and must return with no salvage |
| `ledger-mishap` rebuilt again when a store returned | It salvages what is fenced: with `--discard` if a quorum was heard. The verdict excuses no loss. Chance seldom fences, so the new kind `fence` always does |
| Any rebuild excused a lost token | Only a start that was asked to be forced, and said that it was |
| `late-commit` and `unsynced-and-lost-ledger` met staged small writes | `StagedWriteFaultsTest` runs them with `--no-copy`, and demands that a query saw the write. At first none did: the leader refuses a write to killed voters. They are now paused |
| Scenes of 0.3.0's bugs | `HalfHeardWriteTest`, `WaivedStoreTest`, `OrphanedWritesTest`, `RevokedRootTest` |

### Runs

On three or four cores of a busy machine, most with only the JVM's first compiler.

| Checker, seed | Commit | Layout | Episodes | Answers | Writes | Result |
|---|---|---|---|---|---|---|
| This, 4101 | 38fe932a | 5 packed nodes | 7 | 27,922 | 5,365 | Held, with the old rule for tokens |
| This, 4102 | b8bbb31d | A process for each replica | 3 | | | **Failed:** the second salvage got "no member of the ledger gives its log". d579e80f had just fixed that |
| The same | after d579e80f | | 3 | 4,037 | 1,005 | Held; two stores fenced and salvaged |
| This, 4103 | after d579e80f | 7 nodes, 2 shards, `--no-copy`, a mirror for one episode, loop disks | 16 | 21,255 | 6,037 | Held; power cuts, a full disk and 16 drains among them |
| Model, 4201 | 38fe932a | 3 packed nodes | 14 | 11,329 | 7,613 | Held |
| Model, 4202 | b8bbb31d | 12 nodes, a mirror, `--no-copy` | 9 | 20,854 | 3,999 | No wrong answer, but no last reading: the test's last waiver forgot a store that the run had added, and was rightly refused |
| Model, 4203 | after d579e80f | 18 processes, a mirror, `--no-copy` | 11 | 8,625 | 3,056 | Held |
| This, 7687, chosen for mishaps below the quorum | after d579e80f | 2 stores, a process for each replica | 2 | 4,062 | 1,536 | Held; nothing was fenced, so the choice between `--load` and `--discard` has not run |

Seed 4202 had a store dead for 65 s and then paused for 65 s, ten commands at once, two keepers that could not write, and a drain.
By hand: 240,000 graph names came through a restart and a lost ledger with heaps of 256 MB on keepers and 400 MB on members. With TLS, a token for one store worked, and was told no other store's name, while one was down, waived and back.

**Two runs broke the promises of time,** and none of safety. The seed of `LedgerMishapsTest` had 259 late replies and 164 late refusals. That of `StagedWriteFaultsTest` had 529 late or failed requests, all in 25 s before its first fault.
Those were the same 25 s as the other's worst, on other cores. The virtual machine had lost much time to its host before then, and none when the first was repeated with a monitor, and held. So the host is the likely cause, but that was not measured. Both tests then passed once.

### What is covered less, or not at all

- No run drew from all kinds. Not run: clocks, relays, five members, slow disks, overload, learning, and load under TLS. No load passed about 40 writes a second.
- The verdict knows no torn write, so `fence` stops other writes while it forks, and a mishap that must choose between a tear and a loss fails.
- Where both histories wrote to a store, salvage keeps one side. `WaivedStoreTest` checks that it asks first, but it lists only a range of versions, from which nobody can tell what to send again.
- After a fork, a write that a query saw but nobody was told of may be gone, a lost `drop-store` is not redone, and a refused write may apply. The tests of 0.3.0 asked for more; these follow from never merging.
- The simulation runs 40 storms by default, of whole clusters. It ran 540 smaller ones, and took each rule out in turn, which is now done by editing the code.
- `RestartScenesTest` has the scenes of the roll call and the start gate that had no successor. Those of renumbered commits went with that mechanism.

### Repeated on 6352a8dd

The model's checker held with all faults on three packed nodes, with five members, and with relays (seeds 5301 to 5303): 56 faults and 98,050 answers.

This checker, with seed 5304, its default kinds and three minutes, had 117,324 answers, none wrong, and **broke two checks.** "No plan is learned" fails in the same way on 0.3.0.
The other is not traced: during and after `misleading`, the join's median was 1,085 to 1,129 µs, against the baseline's 1,001 to 1,018. That ran beside other clusters on other cores; 0.3.0, alone on the machine, kept the promise.

## After the feed of changes, batches and placed views

An independent test held them to the promises of [the kept log](#the-kept-log), and to these:

| About | Promise | Under faults |
|---|---|---|
| Views and copies | Their answers are as exact and fresh as the stores'. A copy keeps within its memory | Checked |
| Changes | Applied to an export they give a later one, in whole writes. Only a drop or a forced start ends them | Checked |
| Changes | The lines for homes, keys and times; `store`; a token's rights; seven days | Not checked here |
| Sharding | The cluster splits and moves by itself | Hardly: with `auto-shard on --bound 1m` and 60,000 more triples, 8812 and 8814 had 14 and 17 splits, all after their last fault. No move |
| Text search, the standby | | Not checked here |

### What changed in the tests

- **"No plan is learned" was the checker's fault.** Its plan saved 77 of 383 µs of work. So narrow a winner must also win a timed duel, which noise decides, and a loser is seldom tried again: 5 of 10 such shapes were learned in 12 s.
  A longer hub alone turned the baseline around. With a decoy on the other side, it or a `UNION` needed 0.59 of the work, just at the edge of a clear win. A path needs 0.53: 8 of 8 were learned within a second, and were 1.3 to 2 times slower than the baseline once misled, where the old plan was 1.0 to 1.5. A guard that always renews was not planted again.
- Every run whose copies hold all must have answers from views, unless `--served` says otherwise.
- `OutlastedFeedTest` demands a jump in the gateway's log.
- Of the tests that had been ported, two had lost something, which is restored: a holder's own build after a failed transfer, and the sharing of the default number of relays.

### Runs

On four cores (8801 on eight) of a machine at a load average of 20 to 75, with heaps of about 1 GB. **No answer was wrong or stale, and no acknowledged write was lost.**

| Seed | Commit | What | Answers | Result |
|---|---|---|---|---|
| 7101 | 531c91b3 | The old `misleading`, three nodes | 55,041 | **11 Available, 1 Quick** |
| 8813 | a9f57cab | The new one, at 60 reads a second | 21,311 | Held |
| 8801 | c6b34611 | Nine kinds, four nodes | 12,115 | Held |
| 8811 | a9f57cab | All kinds and clients, four nodes | 72,439 | Held |
| 8812 | a9f57cab | All kinds and clients, a process for each role | | **No verdict:** stopped for lack of time, in its fifth episode |
| 8814 | 274cf0d3 | `kill,pause,partition`, three nodes | 5,659 | **1 Writable; only 46 answers from views** |
| 3 | 88fff6bd | `--duration 110s --nodes 5 --gateways 5 --faults kill,pause`, here with `--settle 0` | 47,478 | **87 Available, 5 Writable** |
| 3 | c6b34611 | The same | 67,693 | **106 Available, 6 Writable, 1 Quick** |
| 3 | c6b34611 | With a gate for queries of 10 to 100 ms, not kept | 84,686 | **80 Available, 5 Writable, 2 Quick** |
| 3 | a9f57cab | With such a gate and the line for overdue fibers | 68,305 | **39 Available, 7 Writable** |

The failures of 7101 and 3 fit [the cold start](bugs/cold-start-gives-timeouts.md): the last run's all began in the load's first 32 s. Its writes got 503 while one node was paused, since a starved voter counted as a second that was away.

8814 shared its cores with a build. Its last episode counted as recovered only after 115 s, while shards split one after another, and a load then ran past its deadline. Neither is traced.
In 8811 a node that was stopping logged an error, since `DiskGauge` was asked after its thread had ended.

**The new `misleading` is not shown to be as strict as the old.** With a guard planted that always renews (seed 9009, 60 reads a second), P4 failed none of 389 checks: the bad plan's median was 55 ms against the baseline's 61. The cores were full, so queueing may have hidden it. It needs a run on idle ones.

## Before the release

An independent check ran these on five cores of its own, on a shared machine.

**On idle cores `misleading` does catch the planted guard.** With the same seed and rate, P4 failed 10 of 374 checks: the bad plan's median was 8.1 ms against the baseline's 4.5. Without the plant it failed none of 380. That is one run of each, and the fixture is unchanged. On full cores a pass still shows little.

| Seed | Commit | All kinds and clients, with | Answers | Result |
|---|---|---|---|---|
| 44001 | 42ffb64a | Four nodes; five episodes | 58,570 | Held |
| 44002 | e4c6b5de | A process for each role; seven episodes | 45,200 | **21 Homes:** [a salvage released claims](bugs/salvage-undoes-what-came-meanwhile.md) |
| 44002 | 1db8fdb5 | The same, after the fix | 43,799 | Held |

A second checker, which is not in this repository, aimed at lending, handovers, views' owners and automatic splits. It sent updates, loads, patches, replacements and rollbacks, and wore copies out so that they were built and lent again and again.
It compared each panel, search and look-up, of full and limited tokens, with a model at its version. So it did with two change streams at every version, and with a restore from a followed backup.
Four runs of 200 s had four to six gateways with heaps of 320 to 700 MB. Nodes were killed or paused, many within half a second of a build's end; whether a transfer was then under way was not recorded.
**None of 86,000 answers was wrong,** beside 9,000 writes, 256 copies put in service and 22 splits.
