# Planning again kept a shape slower than its baseline

Status: fixed

Sixteen shapes with a subquery were planned again on 70% of their runs, and took 82 ms against 58 after a minute. That broke P4.

**Cause.** There were three. The rows of a subquery, path or `EXISTS` were kept as a ratio to an estimate that was built from its inner steps, and applied after those were corrected too. Work that was thrown away never reached the forecast, so the budget stayed low. The guard timed plans without their restarts, and never looked at a class that ran its baseline.

**Fix.** Such steps now keep their own fan-out, not a ratio. The forecast divides all work by the runs that finished. Duels run the learned side as a client would get it. A restart takes a token from its class, and only a restart that beats the baseline in a replay fills the bucket. So restarts that lose, or cannot be replayed, are at most one run in 16.

**Test.** `ReplanningTest` has a case for each.
