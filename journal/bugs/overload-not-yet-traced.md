# Misses under overload that have no test of their own

Status: open

All were found by runs of the benchmark or of overload checks. None has been run again or traced since.

| How it showed | Likely cause, and why it has no test |
|---|---|
| At 6 billion edges and 100,000 queries a second, 14% timed out and none was refused. | The drivers' small pools, as in `FullPoolTest`. Showing that needs the large cluster. |
| At five times the peak, 47% of the peak was served, and refusals took 1.7 s. | A refusal costs an eighth of a query. A model given that figure would fail whatever the code did. |
| One client's long queries made another's panels 5.5 times slower. | Unknown. Only timing shows it. |
| Four gateways refused 78% of a closed loop on 256 connections, and three queries failed. | The refusals match `BriefWorkTest.manyClientsThatEachAwaitTheirAnswerAreNotRefused`. The failures are unexplained. |
| Some heavy queries that were let in timed out: 5 for 129 answered. | Those of `LongWorkTest`. |
| A saturated cluster had no serving copy after 140 s. | The build got too little CPU. Only timing shows it. |
| A patch waited 20 s beside stalled readers of a nearly full copy. | The pauses of `RewriteThrottle`, which are [now shorter](copy-passes-its-slack.md). It was not run again. |

Two more are deliberate bounds. While a client's queries are shed, its writes beyond 20 a second get a quick 429 in the same proportion (`SeatTest`). An unread answer breaks off once its client's share of the disk is full.
