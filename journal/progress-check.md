# Judging a query by its own progress

**Decision.** On a starved loop, a query whose shape has been slow is judged at the age of 0.4 s by the speed that it has had. A slow shape is also judged as soon as it is parsed, and before it waits for a view's fill.

[One verdict](one-verdict.md) has since widened this check, and added seats to it.

## The problem

`FeatureFaultsTest` failed twice on a slow host, each time with one panel that got 429 after 9 s. The second run refused 1,241 of 8,000 queries, so I used that count to set how hard a reproduction should be. Two runs of the test's command at once on seven cores refuse about as many. Two on six cores, or three on eight, refuse twice as many.

A temporary build logged, for each request over 3 s, its time in each line of the run queue and what it waited for. The loops were runnable for 70% of the time and had 10 to 18% of a core. The late queries needed 100 to 500 ms of CPU. They had got past admission in four ways:

- **They waited for a view's fill before they were weighed.** After 1 to 3 s they gave the fill up and ran by themselves, too old to refuse.
- **Their snapshot took 0.8 s,** and they were weighed after it.
- **Their shape counted as quick.** A view answers most panels in a few milliseconds. And a first run that was refused after 12 ms left a mean of 3 ms.
- **They were slow on replicas,** which no queue of the gateway shows.

All of them had done 40 ms of work or less in their first half second. So their own progress was a better sign than any estimate of a queue.

## Options

The columns count reads that took over 3, 5, 7 and 8.5 s. Each row is one run. Rows of one group ran at the same time on the same cores.

| Conditions | Build | Refused | Over 3 s | 5 s | 7 s | 8.5 s |
|---|---|---:|---:|---:|---:|---:|
| Three runs on eight cores | Judged before a fill, and before the snapshot | 2,795 | 140 | 48 | 14 | 9 |
| | That, and an overdue query's share doubles with each eighth of its time | 3,636 | 131 | 37 | 7 | 4 |
| | That, and heavy queries count on half as much of a core | 2,881 | 93 | 22 | 12 | 5 |
| Two on eight | Before | 594 | 13 | 1 | 0 | 0 |
| | The progress check, for shapes known to be slow | 659 | 5 | 0 | 0 | 0 |
| Two on six | Before | 2,466 | 103 | 44 | 20 | 9 |
| | The progress check, with a guess of a third of a second | 2,581 | 70 | 15 | 7 | 3 |
| Two on seven | Before | 1,051 | 30 | 8 | 0 | 0 |
| | Also for a shape with one slow run in two minutes, and for a query that has not yet been parsed | 1,041 | 5 | 0 | 0 | 0 |

`StarvedLoopTest` has two harsher cases than it asserts. In 40 minutes of virtual time they had 23 and 19 late requests before, and 1 and 2 with the check for slow shapes.

**A growing share for overdue queries lost.** It starved the second level, where look-ups then waited for 5 to 7 s. In virtual time it gave 34 late requests against 19. A loop that has too little CPU in all gains nothing by another order.

**Lower priorities for other threads were not tried again.** Compilers and the copy's threads had 40% of the CPU, but [giving way had lost before](bugs/starved-cluster-refuses-late.md).

## Why the check is narrow

It needs a starved loop, another request on that loop, and a refusal of the same client in the last 30 s. Otherwise a paused store, or a lone query on a busy machine, would be told of an overload. With the default `timeout` of five minutes, it refuses only a query that has next to no speed and a shape known to need most of a second.

It also needs a shape that has had a heavy run, or a slow one that was not among its first, and it is skipped if the loop gets to it after 0.55 s. The last row of the table had neither limit. With that build, two other fault tests each failed on a slow host with one 429 after 1.1 or 1.2 s, for a light query in the load's first seconds. Those runs had no trace, but the message was this check's, which two older rules share. The narrower check is the one that is kept, and it is not in the table.

## Wrong guesses

- That `CallTest` failed on a busy host because a loop counted as starved for 3 s after its last bad moment. Only the new rules now remember for that long, and it failed again. It spun for 1.2 s on a shared core, and a starved loop has always judged each run of a heavy shape as a heavy one. It now charges that time without spinning, and is skipped if its loop is starved even so.
- That a shape's mean cost says what this run needs. With it, virtual time had 6 late requests where it had had none.
- That weighing every query on the last catalog is enough. Reads of past versions and forwarded ones do not take that way.

## What remains

At twice the overload of the failed run, some queries are still refused late, and a stall of the whole process makes quick refusals take over a second. A slow shape on a slow core that is not shared gets no check.
