# The guard

## The problem

Plans are chosen by work, but the promise is about latency: no shape's median may stay worse than its
baseline's for over 60 s, whatever becomes of the samples. The two do differ. A plan with a third of the
work and two more rounds is slower on a busy machine. And with the log down, good plans must stay in use:
on the hostile workload the baselines need five times the work.

## What was built

A learned plan holds a 34 s lease, and only a duel renews it: recent queries run on the plan and on the
baseline, on one snapshot, in alternating order. It is a sign test. A lead of two pairs holds, a deficit
of five fails, and 15 pairs decide by majority. A baseline that has done twice the work, has taken longer
and is still running is cut off, and counts as two. Each gateway has its turn between 14 and 28 s, the
shape's owner first, and a renewal is told to the others directly. Nothing passes through a planner.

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

Learning went on without the planner: 56 more plans were adopted. Ten minutes were not run.

## What went wrong

- **Pairs that met a stalled replica were thrown away.** On a saturated machine nearly every run is
  hedged. With that rule, a duel before each adoption and four trials at a time, 5 plans were adopted in
  45 s and 25 leases lapsed: learning failed just when it was needed. Such pairs are now judged by work,
  which also keeps a pause from revoking anything. A plan is adopted on work and duels straight afterwards,
  and 16 trials may run. At a rate of 300 instead of 500, 109 plans were then adopted in the first 5 s.
- **Renewals came in waves.** Plans that were learned together fell due together, within 6 s, and in one
  run the median rose from 4 ms to between 20 and 60 ms just then. The window is now 14 s wide, and duels run one at a
  time unless they fall behind. Other load on the machine made the gain too noisy to state.
- **Plans on the edge came and went.** About 2% of duels failed, and the search took up such plans
  again. Each revocation now adds two duels that the class's next plan must win before it is used.
- **The last gateway's turn plus its grace outlasted the term**, 38 s against 34. A unit test found it.

## What it costs

About five runs for each learned class in every 20 s, because a baseline is cut off only between pages. On
the hostile workload, with some 370 such classes, trials of both kinds were 30% of the queries' work at 600
queries/s and 60% at 300. On the stand-in at 1,000 queries/s they were 1 to 3%. Guarding only the classes
that can move a shape's median would cut that, but many small classes together can move it, so all are guarded.
