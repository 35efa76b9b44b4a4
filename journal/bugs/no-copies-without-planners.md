# No copy was built while no planner had run

Status: fixed

- **Found by** an independent test of serving copies, and seed 9705 of the fault checker.
- **How it showed.** With data that does not fit and the planners dead, the stores answered everything.
- **Cause.** A gateway's scope came only from the planners' groups.
- **Fix.** With no groups, and no planner's request for 20 s, a gateway takes the needs of its own busiest shapes while they fit.
- **Test.** `CopyBuildingTest.withNoPlannerAGatewayCopiesWhatItIsAskedFor`
