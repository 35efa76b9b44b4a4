# A crash just after a split deleted the store's changes

Status: fixed

Found by tests of the change stream. The nodes were killed when `cluster split` had returned. After the restart, `/changes` gave `VERSION_GONE` for 800 earlier loads.

**Cause.** A half knew only in memory that it was still fetching its parent's changes. After a restart it said that it awaited nothing, and the parent's folder was deleted.

**Fix.** The lenders are written to a file before the copied data counts. Even without that file, the parent's node offers its folder before it deletes it. See [handing history over](../handing-history-over.md).

**Tests.** `HistoryHandoverTest.aHalfStillAwaitsItsParentsHistoryAfterARestart` and `aNodeCanBeSparedOnlyOnceItsHistoryHasBeenFetched`.
