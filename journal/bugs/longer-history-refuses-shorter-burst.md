# After longer queries, a slowed burst of shorter ones is refused though it would end in time

Status: open

- **Found by** a tester of [the fix that caused it](heavy-burst-times-out.md).
- **How it showed.** After four queries of 3 s, five of seven queries of 1 s got 429 beside 40 look-ups a second. Before that fix all were answered in 17 s.
- **Cause.** `Forecast` takes the work of the last five heavy queries for that of every waiter.
- **Fix.** None. It needs the work of each shape, and `ShapeCosts` counts no run for more than three times the bound of a heavy one. The fix was kept, since the old bug was judged worse: there clients waited out their whole timeout for nothing, and here they hear within a second to come again.
- **Test.** `LaneTest.aSlowedBurstThatHasTimeIsServedThoughLongerQueriesCameBefore`, expected to fail
