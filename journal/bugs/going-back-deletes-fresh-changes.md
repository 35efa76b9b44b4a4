# Going back to 0.4.0 deleted changes that were minutes old

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** A shard had been idle for almost a week. After a rolling upgrade, a `DROP GRAPH` and a return to 0.4.0, that write's changes were gone within minutes.
- **Cause.** [The clock that dates the files](wrong-clock-deletes-change-history.md) began at the newest file's date, and stood still while the node was down. Release 0.4.0 compares those dates with the time of day.
- **Fix.** At each start, a clock that is over ten minutes behind is moved up to the time of day, and all files' dates with it, so their ages stay.
- **Test.** `RetainedChangesTest.aTimeOfDayThatJumpsAheadDeletesNone`.
