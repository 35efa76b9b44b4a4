# A pace for admitted work

## The problem

`FeatureFaultsTest` failed on a host whose cores were 2.4 times slower. Over half of its queries were refused, and 12 were refused after 9 s.

Busy processes alone did not show it. They take a loop's core away, but a query's CPU time stays the same, and the scheduler's limits are in CPU time. So a temporary build spun after each step of a fiber, for 1.4 times the CPU time of that step, and logged each request's time in each line of the run queue.

That showed two faults.

- **A cliff.** A starved query went first only until it had computed for 0.5 s. The test's searches need 0.35 s on a usual core and 0.8 s on a slow one. Past the cliff they got a tenth of a loop that had a third of a core. On a replica the cliff was at 0.08 s.
- **The wrong cure.** To make room for a late query, all of its client's new queries were refused. That gave 1,868 of 1,999 refusals, and freed little: long fibers rest whenever light ones run at all on contended cores.

## The decision

Admission lets a query in by what it expects the query to need, so the scheduler owes it that much. [Admission control](../docs/design/admission.md#queues) has the amounts.

- **The work falls due evenly.** A query goes first only while it is behind, so it takes from light work no more than it needs. With the default `timeout`, an unknown query is owed about a hundredth of a core.
- **It is all due at five eighths of the `timeout`.** The rest is slack for a starved loop.
- **The earliest deadline goes first** among a client's overdue fibers. A replica's fibers are born anew for each request of a query, so their age says little.
- **A replica guesses for itself** from the time left, which it is already told. So no message changes.
- **Only slow work is rationed.**

## Figures

The test's command, on eight cores of a shared machine whose speed drifted. One run each. The third row shared its cores with another run for part of the time, and a quarter of the machine's time was then stolen.

| | Conditions | Queries refused | Late 429s |
|---|---|---:|---:|
| Before, stopped soon after the recovery | Steps 2.4 times slower, 6 busy processes | 26% of requests | 1 |
| Only slow work is rationed | 6 to 14 busy processes | 2% | 0 |
| That, and a pace that began when a query turned heavy | Steps 2.4 times slower, 6 to 12 busy processes | 11% | 3 |
| **As kept:** the pace begins on arrival, sooner on replicas, and deadlines give the order | Steps 2.4 times slower, 6 busy processes | 5% | 0 |

## Starved loops

The pace was not enough. The test failed again on its usual cores, [with one late 429](bugs/short-steps-starve-beside-long-ones.md), and with seven beside another fault test and 12 busy processes. Searches that were answered took up to 8.6 s. A pace only orders the work, and there was too much of it.

- **A query proved slow too late.** On a sixth of a core, its first 10 ms took 0.8 to 7 s, so it was too old to refuse. It is now weighed before it queues while its client is rationed, and a suspect shape gets no try.
- **A loop saw too little.** It judged by its own client's queue, while the late work was on the gateway's other loop, or was its own work for other nodes. Both now count (`LateWork`), but only on a starved loop, so that elsewhere one client's flood refuses no other.
- **Heavy queries were promised a tenth of a core** by a loop that had no more than that in all.

`StarvedLoopTest` runs admission and the scheduler in virtual time, on one loop. These are the requests that ended late in 40 minutes of it, as each rule was added.

| | Usual core, 12% of it | Core 2.5 times slower, 25% of it | Core 5 times slower, 50% of it |
|---|---:|---:|---:|
| The pace alone | 7 | 32 | 76 |
| Late light queries shut out all | 5 | 20 | 72 |
| Weighing before the queue | 3 | 14 | 64 |
| No try for a suspect shape, below 60% of a core | 0 | 1 | 16 |

These are the first 42 s of the test's load, on four cores with 14 busy processes. Each cell is one run. The machine's speed drifted so much that only the last step is a clear gain.

| | Late 429s | Answers over 5 s |
|---|---:|---:|
| The rules above | 1 | 15 |
| Equal time for shares, and a quarter of the core for heavy queries, on a busier machine | 12 | 19 |
| Late work for other nodes counts; a request at risk shuts out light ones | 7 | 26 |
| The client's late work on other loops counts | 0, 0 | 5, 6 |
| The same, but a request at risk shuts out nothing | 0 | 10 |

Shutting out light queries at three eighths of the `timeout` refused up to 177 of 960 look-ups beside late scans, in a traced build. So it now waits for half, and needs light work to take a third of the loop. That refused none in three runs.

The whole test then still failed beside another fault test and 12 busy processes, with three late 429s in one burst. Two were of a panel that a view mostly answers, so its shape did not seem heavy. In virtual time, such a shape gave 8 late requests at 12% of a core. These four changes together gave none:

- On a starved loop, a slow shape that has had heavy runs takes a heavy query's permit at once, and keeps its priority. This replaced the rule that a suspect shape gets no try.
- Work that is late on a replica counts, though it never queued on the gateway.
- A loop counts as starved for 3 s after its last slow fiber, and not for 0.5 s.
- No query is given up on an estimate while it waits for its promised work.

Judging a lone query of unknown cost by the starved loop's speed was wrong. It was refused each time, so its cost was never learnt, and only 21% of searches were answered at 40% of a core, against 67%.

The test then passed beside `OutlastedFeedTest` and 12 busy processes. So did two runs of its command at once with 12 busy processes, one with steps 1.6 times slower. They refused 10% and 18% of their queries, nearly all of them slow ones in the first run. Each is one run.

On a whole core that is five times slower, that panel needs 2.25 s, and 16 requests in 40 minutes still end late. With a tenth of a core for each loop, a search alone takes 3.5 s, and some were still refused late before the last rules. That was not run again.

## Not chosen

These were judged on paper.

- **A higher cliff.** It fails again on a slower core, and every endless query would take that much from light ones at once.
- **Priority for every old query.** Three endless queries would then halve a loop's light work for most of their time.
- **Another status for the late 429.** The client would have waited as long for nothing.

## What it costs

Beside a flood of new endless queries with short timeouts, light queries may get only half of a loop until each has had its 2 s. Once a shape has run out of time with that much, it is promised nothing.
