# The guard

## The problem

Plans are chosen by work, but the promise is about latency: no shape's median may stay worse than its
baseline's for over 60 s, whatever becomes of the samples. The two do differ. A plan with a third of the
work and two more rounds is slower on a busy machine. And with the log down, good plans must stay in use:
on the hostile workload the baselines need five times the work.

## What was built

A learned plan holds a 38 s lease, and only a duel renews it: recent queries run on the plan and on the
baseline, on one snapshot, in alternating order. It is a sign test. A lead of two pairs holds, a deficit
of five fails, and 14 pairs decide by majority. A failure leads to [a longer duel](#noise-revoked-plans), which decides. A baseline that has done twice the work, has taken longer
and is still running is cut off, and counts as two. Each gateway has its turn between 14 and 24 s, the
shape's owner first, and a renewal is told to the others directly. Nothing passes through a planner.

The evidence is up to 12 s old, and reaches the guard up to 2 s late. So the first term, 44 s, left only 2 s of the promised minute.

A class with no traffic has no trials. Its next query runs the learned plan and starts a duel. Racing the
baseline first was rejected on paper: a baseline that needs just over its cut-off pays for both plans, which is
itself worse than the baseline. The race is kept for a lease that lapses because no duel could run.

## With the planner dead

Hostile workload, 1 million edges, seed 2, 300 queries/s on one gateway. The only planner stops after 30 s
of learning. Figures are mean work per query, in µs; the baselines need 3,837.

| Seconds since | Before | 0-20 | 20-40 | 40-60 | 60-80 | Leases lapsed |
|---|---|---|---|---|---|---|
| As built | 724 | 680 | 672 | 679 | 673 | 0 |
| Trials and renewals stop with the planner | 711 | 785 | 1,545 | 2,415 | 2,385 | 366 |

Learning went on without the planner: 56 more plans were adopted. These are in the first work weights.

`bench outage --duration 90s` with the same defence taken out (4 million edges, 1,400 queries/s on 7 cores): 260 leases lapsed, queries on learned plans fell from 98% to 2%,
55,064 were refused, and the peak fell from 3,763 to 432 queries/s.

As built, `bench outage` first ran ten minutes at 3,100 queries/s. It renewed 13,415 leases and none lapsed, and work for a query was 1.26 ms against
1.20 in the two minutes of learning before. Yet it missed both targets, and the peak fell by a quarter. Median latency showed no trend for eight minutes,
and then rose tenfold in one step; in the next run even the driver needed 1.6 times its usual CPU time. So the shared host was the likely
cause. Later runs bear that out: the peak rose by 8% over ten minutes on seven cores, and by 13% over 100 s on 32 quiet ones, where the compiler was probably still at work.

## What went wrong

- **Pairs that met a stalled replica were thrown away.** On a saturated machine nearly every run is
  hedged. With that rule, a duel before each adoption and four trials at a time, 5 plans were adopted in
  45 s and 25 leases lapsed: learning failed just when it was needed. Such pairs are now judged by work,
  which also keeps a pause from revoking anything. A plan is adopted on work and duels straight afterwards,
  and 16 trials may run. At a rate of 300 instead of 500, 109 plans were then adopted in the first 5 s.
- **Renewals came in waves.** Plans that were learned together fell due together, within 6 s, and in one
  run the median rose from 4 ms to between 20 and 60 ms just then. The window is now 10 s wide. Other load on the machine made the gain too noisy to state.
- **Plans on the edge came and went.** About 2% of duels failed, and the search took up such plans
  again. Two more duels for each revocation helped little: on the stand-in, plans that saved a fifth of the work and were about as quick as
  the baseline were still revoked at two or three a minute. A narrow winner, or one after a revocation, must now win a duel with no
  tolerance before it is used.
- **A saturated machine made duels a coin toss.** One in twelve failed, among them a plan with a quarter of the work
  whose users saw 23 ms against 34. Now a second duel must agree, and 109 revocations became 23 in the same test (the work weights changed too). Judging
  congested pairs by work was rejected on paper: it would blind the guard to any cost that the model lacks.
- **Trials started together every two seconds**, when folds are taken, and every other second's p99 was two to three times
  its neighbours'. Duels now run one at a time, nearest to lapsing first, and searches in the lane of long queries.
- **Six seconds of grace fed an overload.** After 25 s without traffic every lease fell due at once. Near saturation about 120
  lapsed before their turn and fell back on baselines with five times the work, and 2,380 queries were refused. The grace is now 14 s.
- **The last gateway's turn plus its grace outlasted the term**, 38 s against 34. A unit test found it.

## What it costs

At first each class had its own duel, of about five runs in every 20 s. On the hostile workload, with some 400 such classes, trials
of both kinds were 40% of the queries' work at 770 queries/s. Guarding only the large classes would not do, since many small ones
together can move a median. But the promise is about a shape, so its settled classes now share one duel, on queries drawn in
proportion to their traffic. A class is tried alone while it is new, in doubt, or 1.4 times dearer than at its last own duel. Trials
were then 24% of the work over the first two minutes at that rate (on another seed), and 7% at full speed.

## Pauses

`bench thrash` on the stand-in, 2 million edges, seed 2, at 3,050 queries/s on 6 cores. The paused store has three replicas. Without the
defence, mirrors are never used, and trials and duels go by latency whatever the replicas did.

| | As built | No defence |
|---|---|---|
| p99 in the pauses, of queries that need the store | 12 ms | 3,934 refused |
| Of those that need neither it nor its mirror (before the pauses) | 7.6 ms (7.2) | 149 ms (31) |
| Back within 40 ms after the last pause | 0 s | 7 s |
| The slow store's queries are as quick as usual after | 6 s | never |
| Leases lost in the first 65 s | 3 | 11 |

The first criterion for plans counted queries that ran on another plan than last time. It was missed twice, with 0.5 in 1,000 against
0.1 before the pauses, and 2.9 against 1.0. But one ordinary adoption for a hot shape gives hundreds of those, so it could not
show a cause, and the gateways' counters replaced it. The log of the run above shows that the two revocations in or just after a pause were of
shapes that never read the paused store. They led to the stricter duel for narrow winners.

Those first two runs missed other targets as well. In one, the whole machine stalled for 10 s for lack of memory, between two pauses, and
31,000 queries went unanswered. In the other, a busy host had p99 at 65 ms before any pause, and it was over 40 ms in single seconds until 10 s after the last.

## Noise revoked plans

With that duel, `thrash` still lost seven leases on six shared cores, and three on sixteen quiet ones. None of the three fell in a pause. They were of rare classes
with plans about as quick as their baselines. Four things made a plan on the edge lose by chance:

| Fault | Mend |
|---|---|
| The second duel was as short as the first, and used the same three queries | Up to 60 pairs, on twice as many queries. It holds at a lead of eight and fails at a deficit of twelve. |
| Whoever runs second finds the caches warm, and with 15 pairs the plan went first once more often | An even number of pairs |
| A plan could skip its entry duel for what it saved on one heavy query | The median query must save as much |
| The entry duel could be won on three queries | Seven or more, and a lead of seven |

In `DuelTest`'s simulation, with a spread of 0.4 in the logarithm of latency, the short duel fails a plan that is 10% quicker over 2% of the time, and keeps one that is 30% slower over 20% of the time.
The long one does so under 0.5% and under 2% of the time. A revocation also resets the class's search, which had often backed off to minutes.

On 32 quiet cores (10 million edges, seed 12, 12,119 queries/s) no lease was then lost. That run missed another target: 1 run was planned again in the 10 s before the first pause, and 50 in the 115 s
after. The criterion took the one as an exact rate. It is now a test of two samples, which those counts pass narrowly (50 against 50.8), and a second one compares the pauses and the slowness with all calm seconds.

A second run, at 13,440 queries/s, met both (9 and 87; 40 in 45 calm seconds and 56 in 80 troubled ones) and lost one lease. Which shape's, and when, was not recorded. Plans are revoked with no fault at all:
one gateway revoked 7 in the three minutes of an `outage` run on the hostile workload, among 1,450 renewals. A third run, on 20 shared cores at 6,152/s, lost two, and adopted 43 plans after none in the 10 s before.

## What a pause could decide

To see whether pauses caused any of that, I logged every verdict in two runs on 32 cores (seed 17, 10,894 queries/s), each after 115 calm seconds.

| Calm, then from the first pause on | Adopted | Revoked | The criteria of the time |
|---|---|---|---|
| First run | 75, 26 | 1, 0 | met |
| Second run | 11, 14 | 1, 4 | both missed |

No trial that won an adoption was disturbed, and no revocation fell in a pause. Four of the six were plans on the edge, lost by 2 to 6 points in 60 pairs. But one, four seconds
after the store turned slow, had 11 of its 44 pairs judged by work. So most was background, and I had been wrong that judging by work keeps a pause from revoking anything: it changes the question. Reading the code gave these paths, each now with a test.

| Path | Mend |
|---|---|
| By work, a plan that is quicker but does more is doubted and revoked, and one that is slower but does less wins its entry duel | Such a verdict counts only if half the pairs were timed and give it by themselves. Renewal by work stays, for saturated machines. A bad plan that cannot be timed lapses. |
| Once the copies at home are known to be silent, a run goes straight to the mirror and looked undisturbed | It is marked, unless those copies have long been slow: then the mirror's latency is the real one. |
| Work is not quite free of pauses. A failed join on a mirror costs three requests for one, and a restarted copy repeats pages. That figure then stood for the plan in use, or blew a budget. | Such a run is no evidence in a contest, marks no constant as heavy, and has twice the budget. Ignoring all disturbed runs would again stop learning on a saturated machine. |
| A rare class whose duel failed waited for its next query, and by then had lapsed | A cheap duel is repeated after a second. |

Routing's speeds reach no plan, hedges are not counted as work, and a timeout gives no verdict.

Both criteria failed with no fault, so they were replaced by [attribution](../docs/guides/benchmarks.md#scenarios). That is looser in one place: a revocation far from a pause, or of an unexposed shape, no longer fails a run by
itself. Four against one in the calm stretch passes, and happened twice; five against none would fail. Over all seven runs with a calm stretch there were 6 revocations in it and 12 after, which neither shows a rise nor excludes one.

Whether the new criteria bite is shown only on made-up changes, in `AttributionTest`. One run with no run ever marked as disturbed (8 shared cores, seed 18, 1,817/s) did miss one: a revocation 2 s after a pause. But that shape
was revoked again away from any pause, the counts against the calm stretch passed, and the machine was so busy that five latency and refusal targets were missed too.

That shape showed another fault, not mended. Twice in five seconds its counts were taken to have moved, and the model put it on the same plan, which the guard revoked within two. A revocation does not outlast a change of counts.

The counters found a worse one. In two runs on seed 18 they showed 5,772 and 61,694 adoptions, where 39 and 15 plans had changed. A shape that is evicted while it waits for a search hears no decisions. It won, stayed on its old plan, was
rewarded and searched again. A test reproduces that loop; that it was the one in those runs is inferred. A win that changes nothing now counts as a miss, and `thrash` also judges the counter. Seed 18 then counted 6, on 8 cores.

## Old constants kept a misled plan for 74 s

The fault checker turned a shape's constants, and one gateway kept its plan for 74 s. The sample of recent queries was aged
by count. At three queries a second, 40% of it was still old after 30 s, and one old constant drawn first was a rout that renewed
the lease for 44 s more. I had checked the lease's length against the minute, and not the age of the evidence. The sample
now drops its oldest query first, and a duel uses only its last 12 s, or its last three queries.
