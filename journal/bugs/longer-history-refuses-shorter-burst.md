# After longer queries, a slowed burst of shorter ones is refused though it would end in time

Status: fixed

- **Found by** an independent test of [the fix that caused it](heavy-burst-times-out.md).
- **How it showed.** After four queries of 3 s, five of seven queries of 1 s got 429 beside 40 look-ups a second. Before that fix all were answered in 17 s.
- **Cause.** `Forecast` takes the work of the last five heavy queries for that of every waiter.
- **Fix.** `ShapeCosts` keeps the work of each shape's heavy runs, and each waiter is judged by its own ([the scheduler](../scheduler.md)).
- **Test.** `LongWorkTest.aSlowedBurstThatHasTimeIsServedThoughLongerQueriesCameBefore`
