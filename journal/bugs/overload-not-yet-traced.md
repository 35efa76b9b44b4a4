# Misses under overload that have no test of their own

Status: open

All were found by runs of the benchmark or of overload checks. Reruns were one each, on five cores of a shared machine, with answers checked.

| How it showed | Likely cause, and why it has no test |
|---|---|
| At 6 billion edges and 100,000 queries a second, 14% timed out and none was refused. | [The drivers' small pools](full-pool-looks-like-a-closed-loop.md). One overloaded node with 34 connections showed the same: 80% timed out in the driver, and none was refused. The large run was not repeated. |
| At five times the peak, 47% of the peak was served, and refusals took 1.7 s. | A refusal costs an eighth of a query. A model given that figure would fail whatever the code did. One node on two cores still served 46%, against 39% before [late refusals](../late-refusals.md). Refusals' p99 was 0.6 s once sent, and 6.6 s with the wait in the driver. At twice the peak it served 69%, against 65%. |
| One client's long queries made another's panels 5.5 times slower. | Unknown. Only timing shows it. Beside six endless queries on two loops, another client's scans took 1.4 times as long and none was refused. That run had no views, so it rules nothing out. |
| Four gateways refused 78% of a closed loop on 256 connections, and three queries failed. | The refusals match `BriefWorkTest.manyClientsThatEachAwaitTheirAnswerAreNotRefused`. The failures are unexplained. |
| A saturated cluster had no serving copy after 140 s. | The build got too little CPU. Only timing shows it. |
| A patch waited 20 s beside stalled readers of a nearly full copy. | The pauses of `RewriteThrottle`, which are [now shorter](copy-passes-its-slack.md). It was not run again. |

One more is a deliberate bound: an unread answer breaks off once its client's share of the disk is full.
