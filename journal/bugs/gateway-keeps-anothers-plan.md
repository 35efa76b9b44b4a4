# A gateway kept running a plan that suited only another's queries

Status: fixed

Found by reading the guard, and shown on two real gateways. Clients keep their connections, so each gateway may see other constants. One got those on which a plan was learned, and the other those that it is bad for.
From 60 s on, the second still ran the plan for 37 to 65% of four shapes' queries, at medians of 5.7 to 7.4 ms against the baseline's 3.8 to 4.0.

**Cause.** One gateway's duel renewed the lease everywhere. When the other did revoke the plan, the first adopted it again, for both.

**Fix.** A gateway takes another's renewal for at most 40 of its own queries, and not once the plan has grown dearer there. After a class has lost a plan, each gateway times the next one itself before it runs it. If it loses there, that gateway keeps to the baseline and revokes nothing.

**Failed attempt.** The limit on renewals alone left 0 to 21%, in bursts of 10 to 20 s after each new adoption.

**Tests.** Four in `DecidingTest`, from `anotherGatewaysTrialRenewsNoPlanThatHasGrownDearerHere` on.

**What is left.** A plan that does the same work on both gateways, and is slower than the baseline on only one, may run 40 queries there, however long they take to come.

**Cost**, not measured. Every gateway with traffic now duels for itself: once or twice for each new plan, and then at most once a term, or for every 40 queries.
