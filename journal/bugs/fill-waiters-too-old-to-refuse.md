# Queries that waited for a view's fill became too old to refuse

Status: fixed

- **Found by** 500 connections that kept sending one aggregate with a slow `REGEX`.
- **How it showed.** 508 got 504, and one was answered.
- **Cause.** The filter is tested as the view is read, and the query that had filled it took 1.8 s over that before it let its waiters go. They gave up after a second, and by then had to be let in.
- **Fix.** They wait 0.3 s for that step. Then 36 got 504, and 8 were answered. The likely cause of those is that reads of one view take turns, while admission expects each loop to do its own.
- **Test.** `SharedWorkTest.nobodyWaitsLongForAStepThatEachMustDoToo`
