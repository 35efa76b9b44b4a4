# The predictor

Later figures are in [earlier runs](earlier-runs.md#learning). Those under "First results" and in the first table of "A bulk load" are in the first
work weights, which are about half of today's. They come from a 32-core virtual machine that other jobs held at a load of 35 to 130. So they are
mostly of *work* (counted, in µs) and of CPU time; throughput there moves by half from one minute to the
next. Hostile has 1 million edges, the stand-in 2 million, and biomed 2.9 million, each on 3 nodes. Seed 1
was for tuning and seed 2 for the figures. Work and regret were taken by driving one `Learner` directly
against such a cluster, and CPU and throughput by `hindsight bench gain`.

## The design

The planner takes a hook for each step's fan-out, so the model predicts only that, as a ratio to the
catalog's estimate. It goes by the nearest evidence: the step itself, like steps of the class, and then like
steps of all shapes, where each class has one vote. The model only proposes. A trial decides.

**Gateways search and decide; planners pool and remember.** The first sketch had planners enumerate plans.
But a gateway already holds the shape, the catalog and recent constants, and must run the trials anyway. So
constants never leave it, no decision waits for the log, and learning goes on with every planner dead.

**The incumbent rarely runs in a trial.** Work does not depend on the moment, so a user's run is its half of
the pair. A losing challenger costs about two runs.

## Two models on the same history

Commit 992fab0 has the rival and the comparison, as `POST /shapes/models`; a0a4f85 removes them. The rival is XGBoost 2.1.4, with 200 trees of depth 8
on the predicates of a step, of its neighbours and of all before it. After 45 s of `bench run --rate 600` (seed 2, 3 nodes, 7 cores, today's weights), both were trained on
the fan-outs that the gateway had recorded for recurring shapes. Each then planned 200 queries of one-off shapes, which neither had seen, and
500 of recurring ones, with no trials, and the plans were run. One run of each workload:

| Mean work in µs (plans over 1.5 times the baseline's) | Catalog alone | Pooled ratios | Boosted trees |
|---|---|---|---|
| Hostile, unseen | 6,113 | **1,946** (9) | 3,059 (27) |
| Hostile, recurring | 5,188 | **1,135** (0) | 2,020 (27) |
| Stand-in, unseen | 497 | 505 (2) | **493** (3) |
| Stand-in, recurring | 620 | 621 (12) | **614** (6) |
| Training | | 7 to 9 ms | 1.5 s |
| Planning one query | 0.4 to 0.8 ms | 0.4 to 1.1 ms | 36 to 100 ms |

The trees are 1 to 2% better where nothing is to be gained, and 57 to 78% worse where much is. An earlier comparison, whose harness was not kept, was harsher on
them (4,637 against 1,064 on unseen hostile shapes, in the first weights), and had them level on seed 1. So they can generalise. But
the planner asks about steps that no sane plan has run, and seeks out whichever of them the trees
underrate. Until whole scans were exempted, they picked plans of 39,619. Ratios fall back on the catalog there.

## First results

| | Hostile | Stand-in | Biomed |
|---|---|---|---|
| Rate while learning, queries/s | 600 | 1,000 | 300 |
| Work of a query: baseline, learned | 3,837, 628 | 322, 276 | 1,259, 754 |
| Regret of the baseline | 4.5 | 1.06 to 1.08 | 1.78 |
| Regret after 30 s of that traffic | 1.07 | 1.05 | 1.04 |
| Regret after 120 s | 1.04 | 1.02 | not run |
| Share of queries that the search covered | 57% | 38% | 53% |
| Runs within their 95% interval | 98% | 97% | 97% |
| CPU of a query over HTTP, baseline over learned | 4.1, 3.6, 4.1 | 1.02 (mean of 11) | 1.6, 1.5, 1.3 |
| Throughput, learned over baseline | 2.3, 2.9, 4.3 | 1.15 (0.79 to 1.60) | 1.5, 1.7, 1.1 |

The baseline's work is a mean over the last 1,500 to 3,000 queries, so on the stand-in part of the gap is
sampling; its regret is the fairer figure. The hostile run fell behind, and took 43 s over the first 30 s of
traffic. Worse runs: hostile with 45 s to learn instead of 75 gave 1.8, 2.9 and 3.2, and three rounds of the stand-in gave
0.66 to 0.84, at 1 to 6% more CPU. Seed 1 of hostile gave 4.2, 4.4 and 2.8. Throughput needs a quiet machine.

The search shares the model, beside its random plans, so regret is a lower bound.

Choosing a plan takes 0.3 to 0.8 µs in a warm loop. In a profile of the stand-in at 2,000 queries/s, the learning code on
all nodes took 2.4% of the CPU, of which 0.6 points are look-ups that the baseline makes too. That leaves out
the replicas' part of trials. It was 4.8% before classes were found without shared caches and the log was sent half as often.

## With learning taken out

`bench learning` on the hostile workload at 4 million edges, seed 2, 1,400 queries/s on 7 cores, with no trials, no predicted plans and no re-planning.
Regret was 9.5 after 30 s and 10.0 after two minutes, and 74% of the queries were refused. With those put back, the same cluster served that rate with
a p99 of about 25 ms within 70 s, and regret at its next search was 1.01.

## A bulk load

Only the shapes that the load flips, at 150 queries/s. Without the defence, gateways ignore the statistics epoch and runs have no budget.

| | Work 2-4 s after the load | 22-30 s after | Regret then | Regret 30 s after the delete | Slowest query |
|---|---|---|---|---|---|
| As built | 3,814 | 1,767 | 1.30 | 1.01 | 346 ms |
| No defence | 2,127 | 1,829 | 1.82 | 1.25 | 125 ms |
| Keep the learned plan, on half its budget | 2,280 | 2,203 | 2.11 | 1.34 | 367 ms |

The defence ends better and starts worse. On seed 1 it had the right plans from the first query (1,563, and 1,633 at the
end). On seed 2 the cost model, which knows nothing of key filters, overpriced the old plans up to a hundredfold and
left them for baselines. The third row tried to mend that, together with a smaller budget for trials. It recovered
more slowly and was dropped. Teaching the cost model about key filters was the real mend: it now takes a key to go only to the
stores that hold it, and regret 30 s after a load or a delete is 1.02 to 1.07.

The same as `bench staleness`, at 4 million edges, seed 2, 1,400 queries/s on 7 cores. Trials go on in both.

| After the load | Flipped shapes' mean in the next 5 s, and at the end | p99 from 5 s on | Each second within 40 ms after | Regret at 30 s |
|---|---|---|---|---|
| As built | 14 and 6.6 ms | 26 ms | 2 s | 1.01 |
| No defence | 39 and 18 ms | 63 ms | 27 s | 1.23 |

Taking the defence out of a cluster that had already been through one load and delete changed little (29 ms, 1.01). Its plans presumably suited both states by then.

On six shared cores the p99 target was missed for a long time, and I blamed the best plans for needing more work after the load. At 4 million edges they need 4% more. Three other things were wrong.

- **The rate.** "70% of goodput" came from a search at another hour, and the machine's speed had moved. A run now finds its goodput minutes before.
- **Trials.** For 25 s after a load they were 10 to 30% of the queries' work, though regret was already near 1.05: every class searched again, sixteen at a time,
  on a full purse. A miss now takes one place away from the sixteen, and a win gives three back. The purse's share of savings fell from 5% to 2%.
- **One hot copy.** With those mended, 32 quiet cores met every target but one: 1,710 queries were refused in the second after the delete. I suspected the compiler, since
  a segment of deletions takes branches that nothing else does. The replica's threads showed otherwise. Its event loop took 11% of a core before the load, 25% after it, and 50 to 80%
  for the five seconds until the delete was merged, because it reads ten times the rows twice over. In a local cluster all loops prefer one copy, which at full rate was already
  at about 80% of a core. So commit 0c16039 spread a busy shard over its copies for two minutes after a bulk write, and did not count its first two seconds of queueing as congestion.
  That was a wrong guess, or too little: at a lower rate, 2,884 queries were refused. It was removed in 650ac78.

The cost itself was the thing to mend. With 27 of a subject's 30 triples deleted and not yet merged, a probe took 10 µs, against 0.3 before the delete: each
deleted row was looked up twice in the newer segment, whose own rows were then read as well. All segments have one order, so a cursor now walks the delete beside the
rows that it hides, and the probe takes 3 to 4.5 µs. My first version kept comparing with that cursor's last row after its end, and the model test caught it: the predicate had moved on.
Two runs since refused nothing after the delete, one of them at the cluster's whole peak, where the load before it did cause refusals. The runs on 32 cores are in [earlier runs](earlier-runs.md#learning).

## Calibration, and where the gain went

The first weights were guesses. I ran 79 mixes of three shapes for a second each, half with `planner=baseline`, on 6 cores of a
busy machine with a process for each store. Then I fitted the CPU time of gateways and replicas to the work counters, by
non-negative least squares on relative error.

| µs for each | Query | Request | Round | Key and probe | Entry | Value returned | Error |
|---|---|---|---|---|---|---|---|
| Guessed | | 15 | 20 | 0.5 | 0.01 | 0.15 | 14%, once doubled |
| Fitted | 116 | 31 | 63 | 0.65 | 0 | 0.39 | 13% |
| In use | | 30 | 60 | 0.7 | 0.02 | 0.38 | |

I expected requests to be badly underrated, and better weights to change many plans. They were not: all was about half of the truth,
and only a round moved against the rest. Fitted apart, a request costs 17 µs on the hostile workload, where a dozen share
a wake-up, and 41 on the stand-in. The baseline uses the new weights too.

The hostile gain was stuck at 2.9. A profile of the gateway and the list of decisions showed why.

| Cause | Mend |
|---|---|
| A learned query still sent 42 requests, many for checks that found nothing | [Filters of pairs](source-selection.md) |
| Probing two filters for each key and store was 17% of the gateway | A check now probes one |
| Duels were another 17% | [One for each shape](guard.md#what-it-costs), and a baseline is not started again |
| 109 revocations in 100 s left hot classes on baselines with two to four times the work | [A second duel must agree](guard.md#what-went-wrong) |

Seed 1 gave 3.3 after some of these, and seed 2 gave 5.2 after all. The seeds differ more than the mends: the baseline's orders
need 2.9 to 3.1 times the best work on seed 1, and 5.6 on seed 2. Regret is then 1.02, so choosing plans can give no more. At 10 million edges, where a baseline
query costs three times as much, seed 11 gave 9.2. What is left is 25 requests a query, because any few dozen keys lie in all twelve stores. Fewer would take another way of
running, such as one request to a store for all the patterns of a star.

## Other runs

The manual has the current figures. These are older, or from a machine that was short of CPU.

| `bench gain` | Throughput over the baseline's (rounds) |
|---|---|
| Stand-in, seed 11, 32 cores; another on ten; 2 million edges on six | 1.15 (0.99 to 1.15); 1.09; 1.16 (0.91 to 1.25) |
| Drug data, six cores; 32 on a busy host | 1.32 (1.13 to 1.78); 1.51 (0.52 to 1.59) |
| Hostile, 1 million edges, six cores | 5.2 (4.7 to 5.6) |
| Hostile, 2 million edges, seed 20, eight shared cores | 9.0 (8.5 to 10.0), flattered by a baseline that spent its CPU on refusals |

- `learning` on 20 shared cores (seed 16, 3,500/s): regret 1.04 both times against the baseline's 4.4, with 6% refused.
- `staleness` on seed 14 at that cluster's whole peak, 8,000/s: after the load 2,981 queries were refused, and the p99 took 27 s to settle. The delete met every target.
- `outage` for 100 s on 32 cores at 7,095/s: p99 15 ms, and a peak of 13,417 before and 15,199 after.

## Wrong guesses

- **A 95% bound after every pair is not a 95% test.** An equal plan won 12% of simulated contests, because one heavy query
  outweighs the rest and so shows no spread. A floor on the noise gave 7%, and 97.5% quantiles under 5%.
- **True fan-outs are not enough.** With them the model still priced some plans at 4 to 12 times their work, again for key
  filters. So trials also take plans one edit away that the model thinks up to twice as dear.
- **A flat 2% for trials is wrong both ways.** Hostile ran dry after 5 s, at a regret of 1.40, while the stand-in spent it on
  nothing. It is now 2% of the calibrated work, plus a share of what learning has saved, plus a reward for each win.
- **A budget that is checked between trials is no budget.** A search replays twelve queries, each as heavy as a user's, and sixteen searches could start on the same
  money. One `bench heavy` in six stayed busy for 30 s after its clients had gone; that trials were the cause was not proved. A trial now sets its cost aside first, stops at
  a second of work, and is cancelled when a user gives up the query that it replays.
- **A ratio needs a denominator.** Filters can prove an answer empty with no request. Two plans then each "needed 0.0 of the work" of
  the other, and swapped several times a second. A winner must now save 5 µs a run.
- **Re-planning mid-run matters less than expected.** It touched under one query in a thousand on the generated workloads,
  where the baseline's pessimism makes budgets generous. On biomed it was six in a thousand at first.
