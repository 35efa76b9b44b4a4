# A cheap constant's lost trial took the view from a dear one

Status: fixed

- **Found by** tests of the changes to loads and views.
- **How it showed.** A panel of 600,000 rows took 60 ms instead of 15, because one of 4,000 rows was quicker without its view.
- **Cause.** [The guard](view-slower-than-baseline.md) told cheap from dear by predictions, which are one figure for a whole class of constants.
- **Fix.** Constants whose plain run takes clearly longer than the views that lost get their view back. A partition's fill time was turned down as the measure, since cold code inflates it. A trial that is won also ends the doubling of pauses. Cost: one plain run for each dear constant in a pause.
- **Test.** `ViewGuardTest`, which needs the fix's own method; the case was seen to fail on real processes.
