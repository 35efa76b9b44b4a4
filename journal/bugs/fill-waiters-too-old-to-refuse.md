# Queries that waited for a view's fill became too old to refuse

Status: fixed

- **Found by** 500 connections that kept sending one aggregate with a slow `REGEX`.
- **How it showed.** 508 got 504, and one was answered.
- **Cause.** The filter is tested as the view is read, and the query that had filled it took 1.8 s over that before it let its waiters go. They gave up after a second, and by then had to be let in.
- **Fix.** They wait 0.3 s for that step. Then 36 got 504, and 8 were answered. The likely cause of those is that reads of one view take turns, while admission expects each loop to do its own.
- **Test.** `SharedWorkTest.nobodyWaitsLongForAStepThatEachMustDoToo`
- **Tried again** on one gateway on two cores, now that a wait for a view's turn counts as backlog. Of 600 queries with a slow filter and `timeout=3`, 587 got 429 and 8 got 504. Similar ones with `cache=off` had 6 and 9 time out. So this did not show a fault of views, and [mispredicted heavy queries](heavy-burst-times-out.md) are the likelier cause. The view served only some of the warm-up's queries, so it is not ruled out either.
