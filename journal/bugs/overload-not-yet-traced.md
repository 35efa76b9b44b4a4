# Misses under overload that were seen in large runs

Status: open

All were found by runs of the benchmark or of overload checks. Reruns were one each, on four cores of a shared machine, with answers checked.

| How it showed | What is known | Test |
|---|---|---|
| At 6 billion edges and 100,000 queries a second, 14% timed out and none was refused. | [A small pool](full-pool-looks-like-a-closed-loop.md) does the same: see below. The large run was not repeated. | `FullPoolTest.theExcessOfATinyPoolIsRefusedToo`, expected to fail |
| At five times the peak, 47% of the peak was served, and refusals took 1.7 s. | A refusal costs about an eighth of a query, and a profile showed little of that in Java. One node with a peak of 4,100 a second served 2,850 of 24,000, and refusals waited 7 s in the driver. | `FullPoolTest.fiveTimesThePeakStillHasThePeakServed`, expected to fail. It is a model, and is given that cost. |
| Four gateways refused 78% of a closed loop on 256 connections, and three queries failed. | The failures are unexplained. | `BriefWorkTest.manyClientsThatEachAwaitTheirAnswerAreNotRefused`, expected to fail |
| One client's long queries made another's panels 5.5 times slower. | Not reproduced. Beside eight endless queries, panels from views, the copy and the stores took up to 1.5 times as long. Beside eight streams of 0.1 s queries they took up to 1.8 times. | None |
| A saturated cluster had no serving copy after 140 s. | Probably [the build's reads in turn](../large-copies.md#a-build-under-overload), which were fixed. On full cores, small copies now came in 3 to 15 s. Beside 128 clients in a closed loop on three busy cores, a copy of three million triples served after 7 s. The large run was not repeated. | `HeadStartTest` guards that fix. |
| A patch waited 20 s beside stalled readers of a nearly full copy. | The pauses of `RewriteThrottle`, which are [now shorter](copy-passes-its-slack.md). It was not run again. | None |

One more is a deliberate bound: an unread answer breaks off once its client's share of the disk is full.

## Six nodes under an open loop

`bench dashboards` on 24 stores, three gateways and two relays, with `--max-timeout 10s`. It sent 560 panels and 1,000 other queries a second. No answer was wrong.

| Panels and queries | Answered | Refused | Failed | Refusals' p99.9 |
|---|---:|---:|---:|---:|
| From a cold start, for 30 s | 11,851 | 34,804 | 0 | 317 ms |
| Beside bulk loads | 12,939 | 10,587 | 0 | 223 ms |
| The relays' nodes paused for 6 s, and with them the ledger's majority | 18,061 | 7,269 | 5,873; those shown were 503 | 258 ms |
| 8,000 queries a second | 30,328 | 72,409 | 0 | 324 ms |
| The same over 48 connections | 63,941 | 0 | 38,809 | |

## Beside 70 slow readers

Queries once waited 170 s there. That was not reproduced in one run on four cores, in which 70 clients read 300,000 rows at 100 kB/s each, half of them sorted. Other queries took at most 13 s, or got 429 within 0.2 s. The last download began after 24 s.

A second run had 70 clients that all sorted, a gateway of 600 MB, and three cores that compilers used too. In 170 s, look-ups took at most 63 ms, and a `COUNT(DISTINCT ...)` of 0.4 s took at most 24 s, or got 429 within 0.3 s. The last download began after 77 s, and none failed.

The likely cause is by reading, and was not confirmed. A query that runs short of memory once it is too old to refuse waits for its turn, and those [begin again one at a time](slow-readers-starve-large-queries.md). So its wait is the sum of all the sorts before it, and only its `timeout` bounds that. `CallMemoryTest.aQueryThatRanShortOnceDoesNotWaitOutAnothersTurnBesideFreeMemory` shows such a wait, and is expected to fail. Letting several begin at once was not tried again: without the turns, ten sorts kept colliding until their deadline.
