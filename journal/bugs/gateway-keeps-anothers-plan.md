# A gateway kept running a plan that suited only another's queries

Status: fixed

Found by reading the guard, and by an independent test of load (`lease-renewed-by-other-traffic`). It was shown on two real gateways. Clients keep their connections, so each gateway may see other constants. One got those on which a plan was learned, and the other those that it is bad for.
From 60 s on, the second still ran the plan for 37 to 65% of four shapes' queries, at medians of 5.7 to 7.4 ms against the baseline's 3.8 to 4.0.

**Cause.** One gateway's duel renewed the lease everywhere. When the other did revoke the plan, the first adopted it again, for both.

**Fix.** Among up to nine gateways, one that has run the plan takes no other's renewal. Among more, it does for at most 40 of its own queries and 22 s, and not once the plan has grown dearer there. After a class has lost a plan, each gateway times the next one itself before it runs it. If it loses there, that gateway keeps to the baseline and revokes nothing.

**Failed attempt.** The limit on renewals alone left 0 to 21%, in bursts of 10 to 20 s after each new adoption. With the rest it was 0%, from 30 s on.

**Tests.** Five in `DecidingTest`, from `anotherGatewaysTrialRenewsNoPlanThatHasGrownDearerHere` on.

At first the 40 queries could take any time to come. The bound of 22 s makes a minute with the last lease. `DecidingTest.amongManyGatewaysEachTimesItsOwnQueriesHoweverRare` failed without it.

**Cost**, not measured. Every gateway with traffic now duels for itself: once or twice for each new plan, and then once a term, or among many for every 40 queries or every second term. So a rare class on a thousand gateways has a duel for most of its queries.
