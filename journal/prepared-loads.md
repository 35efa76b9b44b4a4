# Applying a bulk load without a stall

## The problem

A view gives each term one id across layers, so a load's dictionaries must be linked with the shard's before a query
can read it. Voters did that in a *rehearsal* while the load was staged (last in 171f858). Two loads into one store at once
still stopped its queries for about 50 s. A rehearsal's ids depended on the layers below it, so any load or merge
that came first made it stale, and it was done again after the commit. Waiting for that before acknowledging the load only hid it.

## Options

- **Link lazily**, term by term as queries meet them. Applying is then instant, but until the merge, minutes later,
  every probe reads its terms and looks them up in each of dozens of segments. Not built.
- **Merge a load's segments at the gateway.** It puts a second pass before every acknowledgement, and the one
  segment must still be linked. Not built.
- **Separate the order of ids from the order of rows** (9a2fc70, kept). Only rows need the commit order. A staged load joins the
  `Numbering` at once, with rows that do not count. Everything later is linked against it, merges keep it
  current as they do any layer, and the commit only puts its rows on top. Nothing can go stale.

One replica with a 712 MB heap, four cores, 100 queries a second, and loads sent at full speed. One run each:

| Loads at once | Commit | Failed queries | Slowest answer | Last acknowledged |
|---|---|---|---|---|
| 2 of 8 million | aa72177 | 1,194, over 13 s | 3.3 s or more | 29 s after the start |
| 2 of 8 million | prepared | 0 | 96 ms | 16 s |
| 6 of 11 million | prepared | 0 | 168 ms | 96 s |

A voter that has not finished when the load commits refuses readers at once, since a majority has.

## Two things that only a large store showed

**Heap.** At 300 million edges, replicas of the largest store (64 million, a 712 MB heap) died of the tables that link
and merge: about 25 bytes for each term of each unmerged segment. They now lie outside the heap (84460b0). In a run of six loads
of 11 million edges at once, that heap had no full collection and held 110 MB at the end; the process peaked at 2.7 GB.

**Time.** We guessed 80 ns for looking a new term up in one earlier segment, and thought it bearable. Those six loads
took 18, 35 and 67 s each to link, and we stopped the run. With earlier segments taken into the same sorted
merge as the load's own, they took 12, 9, 16, 11, 13 and 17 s. Only a segment twice as large as the load is still searched.

## Merging sooner

With a segment rewritten once the newer ones came to half of it, that store settled at five segments, and
`Link.ordinal` was 8% of the replicas' CPU. The ratio is now an eighth. Small writes then rewrite each row
several times more often, which is microseconds beside the millisecond that a write costs.

## Giving way to queries: tried, and not kept

What a load still costs queries is cores. Its last run is built, then linked and merged by three replicas at once.
On four cores of a busy machine, with the hostile workload at 1,000 queries a second, we loaded 2.4 million edges at
200,000 a second and changed the threads' scheduling from outside. Each figure is one 23 s window's mean of its seconds' p99, in ms.

| Threads that parse, build, link and merge | |
|---|---|
| No load | 10, 16, 18; once 55 |
| As they are | 30, 37, 26 |
| Batch policy, nice 10 | 31, 43 |
| A 20 ms slice; or 0.5 ms for the event loops | 35, 32; 37, 15 |
| Idle policy | 19, 20 |
| Nice 19 | 15, 16 |
| Nice 19 built in, for large builds, links and merges only (ba1a030) | 39, 22, 15 |

Built in, it gained little, and in a bulk delete a gateway that shared its process with replicas stood still for 2 s.
We suspect, and did not prove, that it waited at a safepoint for a thread that got no core. That is worse than the
ill, so it was removed. Work that rests by sleeping would not have that fault, and was not built.

So a load still raises p99 on four cores. At 62,500 edges a second and 800 queries a second, two windows with a load had 43 and 29 ms,
and three without had 12, 29 and 15.

## Replicas killed on 4 GB machines

With four shards and about 45 million edges on each machine, the kernel killed a quarter of the replicas in a load of 300 million,
and halving the budget (c469924) did not stop it. The causes below come from reading the code; no memory profile was taken.

- Every shard merged at once, each with its tables and a second copy of its rows. Large merges now take turns. Links do not:
  their tables outlive the linking, so a turn would save little, and would hold up a commit.
- Replaced copies, copies in spare memory and tables counted nowhere. Putting them in the budget would page every merge's
  output for good, [as it once did](checked-reads.md). They count against a second limit, of one and a half budgets.
- The C library may keep freed blocks of up to 32 MiB, so their pages are now given back first.

We also blamed ZGC for filling its heap, but a node already had a soft limit. The load on those machines was not repeated with these changes.

## A load lost to an election

One load of 300 million edges failed after three minutes because no member led the ledger for the 6 s that a commit is offered.
We suspect that the ledger's syncs waited behind the load's files, and did not prove it. A load now offers the same commit for a minute,
as long as every offer so far certainly had no effect, and large files are synced as they grow. A test covers the first; the second's effect was not measured.

## What a load's commit costs a gateway

On six cores of a busy machine, at 2,000 queries a second, a load of only 6,000 triples each second took the seconds' p99 from about 8 ms to 20. Each commit made the gateway sum
every count, cost every plan and compile it again, on its event loops and all at once: 15% of its samples. Those are now kept unless the load was of their own predicates (984cc5a, 3981bc5).
In one noisier run afterwards, such loads made no difference that showed.

That did not cure large loads. Collectors' pauses seldom passed 15 ms, but the event loops' wait for a core doubled or tripled, since three replicas link and merge at once. So we had those threads, and
the gateway's builders, yield every 0.2 ms (8105089). It was switched every 3 s during a steady load, and these are geometric means of the seconds' p99 in three runs:

| | p99, ms | A load at full speed, million triples a second |
|---|---|---|
| As it is | 25, 59, 52 | 1.38, 1.40, 1.27 |
| Yielding | 27, 33, 43 | 1.27, 1.16, 1.23 |

The gain was within the noise and the loss was not small, so it was removed.

On 32 cores the final code's p99 was 87 and 216 ms during a load, against 14 without, where 805131b had 29. The JVM's default thresholds for compiling gave 187, so the raised ones are not the cause.
But the script that sends the load was new too, and the two commits were never compared under one script on a quiet machine. On eight busy cores both had p99s of over 200 ms under it. **The cause is open.**
