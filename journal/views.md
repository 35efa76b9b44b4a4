# Views

But for [the whole target](#the-whole-target), all figures are from a machine shared with other work, with the server (one process, all roles) and the driver on the same three cores.

## The problem

A dashboard's panel reads 10,000 to 10 million entries, and 900 viewers ask for 2,500 a second. Nearly every one was computed anew: the result cache kept nothing that looked up over 8,192 keys, and reports are written all the time.
With `planner=baseline`, one viewer's panels took 18 ms of CPU each at 100 million edges. That viewer has the dashboard of one drug, the lightest of three.

## Choices

**Running the body twice, against delta rules.** A view finds the values of one variable, the anchor, that the changed triples lead to. It runs its subquery for those at the old and at the new version, and applies the difference.
Delta rules need a term for each pattern, each mixing two versions, and further state for `OPTIONAL`, `NOT EXISTS`, `DISTINCT` and paths: a second engine. They were not built, so there is no figure for them.
The traps need no code here. A triple in two stores, an insert of what exists and a write to both sides of a join all give two exact runs, whose difference may be empty. The method works backwards too, which serves a query whose snapshot is a little older than the view.
The price is an anchor with many rows: a label that a million solutions use costs a million rows, where it would with delta rules too, and then the view begins again.

**Partitions on demand, against whole views.** One view for all drugs would be filled in one run, but holds every drug and is of no use until that run ends. With partitions, as in Noria, a fill is the run that its query needed anyway.
At 100 million edges the viewers' constants took 1.3 GB and 80 s of CPU to fill, in 45 views. One query of upkeep still serves all partitions, since their constants are variables in it.

**What varies is learned.** Lifting every constant would make `FILTER(?age >= 65)` a dimension, and multiply its cells for nothing. A constant is lifted once it has been seen with two values, which throws the shape's first partitions away: about a fifth of all fills.

**Ranges.** A partition with a range is a tree over the dimension, with totals at each node where they halve the cells. Nodes are judged by a `double` for each value, and only values near a bound go to the real comparison, so time zones and mixed types need no rule of their own.
A range that is read twice and was dear to put together is kept up as it is, since a tree gains little where there are nearly as many groups as rows.

**Terms, not the copy's ids.** A view has its own dictionary, so it outlives a copy's merge or rebuild, and its old version may be read from the stores.

**`COUNT(DISTINCT ?anchor)` adds up,** since all rows of an anchor's value change together. The roll-ups by distinct reports take under 1 MB each; a view that must remember its distinct values takes 100 to 200.

## What went wrong

| First form | Seen | Now |
|---|---|---|
| A shape needed three finished runs | Under overload the heaviest shapes were refused or timed out, and had no view after 45 s at 20 million edges | An arrival that is expected to take 10 ms counts as a run |
| A fill moved the whole view back to its own version, holding the turn as a long fiber | 29 resets in 45 s, and 0.95 ms of upkeep an answer | A new partition catches up alone, and a young fiber holds the turn. With the row above: no reset, 0.28 ms, and steady after 35 s. |
| The latest rows of a constant served all its periods | 0.7% of panels ran in full, each time | A period whose rows are not among those gets a partition |
| A fill ended with its query | At 100 million edges the nine panels over all reports, of 0.6 to 2 s each, had no partition after 100 s | It begins again in the background if others waited |
| Every written triple counted as changed | The stand-in's writes repeat popular edges of the hierarchies. Beside them one roll-up was filled 744 times in 160 s, and kept nothing. | A triple away from the anchor is first looked up at both versions |

After the copy got its compact tables, 8% of panels were a few reports short under overload. Upkeep was suspected, wrongly: its runs agreed with the stores', and `cache=off` was wrong too, but only beside writes.
A scan that is shared among cores dropped rows named by changes that came after its first part, which alone gives the changed rows. A view kept what its fill had missed. Parts now heed only the changes of their version.

## Figures

`bench dashboards`, 900 viewers, on the copy's earlier storage. CPU is the whole server's, with the writes' own.

| Edges | Panels a second | Report writes a second | CPU a panel | Of that, views |
|---|---|---|---|---|
| 20 million | 840 | 125 | 1.04 ms | 21% |
| 100 million | 2,520 | 375 | 0.51 ms | 33% |
| 100 million | 2,520 | 750 | 0.63 ms | |

In the second row, upkeep took 0.11 ms a panel, reading 0.02 and the rest of the query 0.03. No answer was wrong.

**The roofline.** A write reaches about 35 views, and each looks up some 4 patterns twice: 280 look-ups, or 40 µs at a cache miss each. Measured, it is 720 µs a write at 375 a second, because a view moves about six writes at a time and each move is two whole runs.
Moving less often is not possible while every answer is fresh. The next steps would be to skip the old run for an anchor that is new, and to share one run among views with the same patterns.

## Warm-up under load

At 20 million edges on four cores, with 100 viewers, all fills together take 6 to 9 s of CPU, which would be 2 s of those cores. Yet panels still timed out after 60 s of one run.
Beside light work on a machine with no idle core, long fibers get a tenth of a core. So a fill of 0.6 s was refused as hopeless, or timed out. A refused one never began, and one that timed out was charged to its view, which was dropped for 15 s or more.

| Change | Why |
|---|---|
| Up to half the cores' worth of awaited fills stay out of the last level (`PriorityBoost`) | They stand for many queries |
| A second arrival for a missing partition has it filled in the background | Admission may refuse every query that would fill it |
| A query that times out is not held against its view | It would have spent that time anyway |
| A fill with a residual filter gets 20 times the query's expected work | It had a quarter of the timeout, 75 s by default, even for a query of 1 ms |
| A partition that is too large rests alone | One common constant dropped the view of all others |
| Waiters leave a holder of the turn that is stuck, and upkeep on the stores gets 0.5 s | It had 10 s, with every reader of the view behind it |

The changes were not measured one by one. Each run below starts a cold process with its copy on disk, beside 300 other queries and 150 writes a second. The machine's load was 60 to 90, and each row is one run.
"Merged" also has that hour's changes to admission, which refuse earlier.

| Viewers | Build | Panels timed out | Refused | Last second with either | Views dropped | Other queries refused |
|---|---|---|---|---|---|---|
| 300 | Before | 1,418 | 6,796 | 23 | 3 | 2,167 |
| 300 | These changes | 354 | 4,807 | 17 | 0 | 1,640 |
| 300 | Merged | 329 | 6,573 | 17 | 0 | 2,235 |
| 100 | Before | 319 | 553 | 22 | 0 | 46 |
| 100 | These changes | 302 | 617 | 23 | 2 | 100 |
| 100 | Merged | 50 | 461 | 18 | 0 | 427 |

So the gain is clear with 300 viewers, and within the noise with 100, where other queries may pay for it. The two drops were not traced.

### One hastened fill on each loop

At 100 million edges with 900 viewers and 125 report writes a second, on four cores with the driver, the server used only 2.1 cores in the first 20 s while it refused most panels. All fills take 50 to 60 s of CPU, and there were two places.
A place now belongs to a loop, which also keeps two fills off one core. One run each, from a cold process, on the shared machine; the second build also has the [index by value](analyses.md#an-index-by-value) and others' work of that hour.

| Places | Last second with a p99 over 1 s | From 40 to 80 s: refused or failed | Their p99 | CPU a panel |
|---|---|---|---|---|
| Half the cores | 57 | 1,357 | | 0.76 ms |
| One on each loop | 37 | 0 | 16.5 ms | 0.49 ms |

I expected fills themselves to be the limit, but their profile is flat: numbering terms is the largest part, at 7% of the server's time.

At an eighth of the whole target (12 million edges, 112 viewers, 1,875 other queries and 94 writes a second, four cores), refusals ended at 6 s. After 20 s the p99 was 17 ms for panels, 9 for queries and 27 for writes.
After a load of a million triples that touched the reports' predicates, nothing was refused, and the three were 22, 11 and 31. Alone a panel took 0.89 ms, and 11.9 with `planner=baseline`.

## The whole target

One cluster at 6869f960, on a quiet machine of 32 cores, with 100 million edges (126 million triples) and seed 9173, which nothing was tuned on. The rows ran once each, in this order; [Figures](earlier-figures.md#dashboards) has the command.
In the measured time nothing was refused, failed or wrong. Times are in ms.

| Run | Warm-up, measured | Panels' p50, p99, p99.9 | Queries' p99 | Writes' p99 | Cores: gateways, replicas, ledger | CPU an answer |
|---|---|---|---|---|---|---|
| No views yet; 2,520 panels, 15,000 queries and 750 writes a second | 60 s, 120 s | 2.7, 9.5, 24 | 7.1 | 56 | 6.2, 1.4, 0.7 | 0.48 |
| The same, with a load at its start | 63 s, 60 s | 2.9, 11, 29 | 7.9 | 58 | 6.5, 1.3, 0.7 | 0.49 |
| Panels, with only the edits of reports | 10 s, 30 s | 2.6, 7.4, 14 | | | 1.5, 2.1, 1.0 | 1.82 |
| 56 panels a second with `planner=baseline` | 10 s, 30 s | 16, 229, 324 | | | 4.0, 0.4, 0.1 | 82 |

- **The writes' p99 misses 40.** Their p50 is 36 already, in the layout where [every replica's process syncs the log](kept-log-cost.md). Fewer nodes were not tried.
- **A panel misses 1 ms over all roles.** Gateways take 0.60. Replicas and the ledger took three cores in the third row, more than under the whole load, and half a core in the fourth. What they did was not traced.
- Refusals and failures ended at 29 s from cold, and at 26 s in the run with the load. Panels timed out in both. In the cold run's third second, 8,488 of 15,278 other queries were refused.
- The load was a million new triples, and one report again, so that it touched the reports' predicates and changed no answer.

A scan of 50 million entries was 7.3 times as fast on eight cores as on one for a sum, and 5.6 for a count by groups, by the medians of five queries. By the quickest it was 5.9 and 6.2: on one core the compiler takes its share. All 20 answers agreed with `awk` on the input.

## Owners

Every gateway filled every partition: 1.3 GB, where a heap of 1 GB gives views 256 MB. Rendezvous hashing needs no planner and no message, and a lost owner moves only its own shapes. The other options were not built.

| Choice | Against |
|---|---|
| Three owners divide a shape's constants | Any of the three for each query, which fills each partition three times. Or hashing constants over all gateways, which has all pay the upkeep, since that does not depend on the partitions held. |
| A gateway learns of a shape from two heavy runs, or from a holder's reply | A prediction alone, which on the stores calls nearly every aggregate heavy |
| Spreading goes by the wait for the owner's loop, one verdict in 100 ms | The query's latency, which fills make long, so that a cold start would spread its fills everywhere |
| An owner gives up on the ledger after 500 ms if the sender covers the query | Waiting as other holders do, which would fail a query that its own gateway can answer |

Six gateways of 1 GB on four shared cores, 3 million edges, 100 viewers, 40 writes a second, 55 s from cold, one run each:

| | Views | Fills | Their CPU | Memory | Upkeep | Last refusal | p50, p99 from 35 s |
|---|---|---|---|---|---|---|---|
| Each its own | 264 | 3,040 | 12.7 s | 274 MB | 20.1 s | 24 s | 13, 72 ms |
| Owners | 165 | 1,176 | 6.2 s | 155 MB | 19.2 s | 20 s | 17, 129 ms |

**Upkeep did not fall, and latency rose.** At this rate a view moves once for nearly every panel wherever it is, and four times a second when idle. Three owners make 132 views; the other 33 are on gateways that stood in for an owner, or ran a shape before they forwarded it, and go when their credit is spent.
The idle moves grow with the gateways unless views are placed, so the gain should be larger with 45. That was not run.

## What a query reads

`Reach` was a second `Pattern`, and is gone. `ReadSet.Entry` became `Region`, which patterns, runs and writes all use, and `Effect.touchesAny` is the one rule for what a write touches, in the ledger and in the result cache.
Two collections of regions remain. A `ReadSet` is in the ledger's log, and needs graphs and both ends. A `Footprint` holds eight-byte digests, a quarter of that, since a cached answer has hundreds.

## Faults

`faults --seed 3 --duration 110s --nodes 3 --faults kill,pause` ran twice on three cores, while the machine's load was 55 to 80. All of about 51,000 answers were exact each time, 817 and 901 of them from views.
Both runs broke the promise of availability, with timeouts in the load's first 20 s: 218 queries, and 3 writes and a late 429, with a panel over all entries, and 40 queries with a panel over one topic (9496cf23). The cause of those 40 was not traced.

The smaller panel is checked as exactly, and adds a lifted constant, but it is a lighter test of availability, so it was taken out again. The panel over all entries was run again after the changes above: all 47,580 answers were exact, and 36 panels timed out.
They were all sent in the load's first 23 s, while the copies took 11 and 19 s to build, and views need a copy. Those that were looked at had waited 6 to 8 s of their 10. None timed out later.

With `--nodes 5 --gateways 5` on four shared cores, so that views have owners, all 82,207 checked answers were exact, and 3,246 were forwarded. It broke the promises of availability again: 68 queries and a write timed out, and two refusals were late.
The copies took 35 s to build, and all but one of those timeouts were sent before that. That one, a panel sent 3 s later, was not traced. The build without owners broke the same three promises in the same run, with 63, 2 and 1.

A second checker compared 6,156 answers of views, for 17 new panels, with `cache=off` at the same version. It used two gateways of 400 MB, restricted tokens, `version=`, replacements, rollbacks, clears, large updates, cycles in a hierarchy, and a pause of the ledger's leader. None differed, and none was stale.

## Not done

- A cold start still refuses panels, and lets some time out, until their partitions are filled.
- Equal queries share a run only if no write has touched their patterns between their snapshots. Answering a batch at its newest snapshot would need the version to be named after the run.
- Owners are chosen with no regard to zones, or to how much memory each has left.
