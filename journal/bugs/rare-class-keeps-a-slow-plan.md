# A rare class kept a slow plan for minutes

Status: fixed

The manual admitted it (J7). Shown on two real gateways: a shape that was asked every 30 s turned to constants that its learned plan is bad for, and at 0, 30, 60 and 90 s still ran that plan, at two to three times the baseline's latency.

**Cause.** A duel always had at least three queries, and the long one seven, however old. The old ones outvoted the new.

**Fix.** A duel has only the queries of the last 12 s before the newest, and the long one of the last 20 s. A revocation drops the older ones, on which the plan would win again. The same steps now run the plan at 0 and 30 s.

Reading the guard showed four more ways for a plan to run unchecked. They were shown by unit tests only.

| A plan | Now |
|---|---|
| Lapsed only after the class's next query had run it | It lapses on time. |
| Had lapsed, and still took over every run on which the baseline passed that plan's budget. For a query of over a second, or with `SERVICE`, no duel would ever end that. | It runs nothing until it passes a duel. |
| Needed no lease before two of its queries had finished on that gateway | A stored plan is tried at its first query, and failed runs count. |
| Was predicted for a shape that the gateway forgets between its queries | Such a shape begins on the baseline. |

**Tests.** `QuerySampleTest.aRareShapeIsJudgedOnItsLastQueryAlone`, `LearnerTest.onlyAShapeThatIsNewAndRememberedRunsAnUntriedPlan`, and five in `DecidingTest`. The first took the place of one that demanded three queries.

**Cost**, not measured. A rare class loses its plan if that is slower for one query. A gateway too busy for duels no longer cuts its baselines' long runs short with the lapsed plan. Past the first 256 new shapes, a flood of them gets no predicted plans.

**Not examined.** A run that is planned again midway is not guarded. Its waste is bounded by its budgets, but nothing times it against the baseline.
