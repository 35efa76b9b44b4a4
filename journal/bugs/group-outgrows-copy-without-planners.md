# With the planners down, a group that outgrew its copies had none

Status: fixed

- **Found by** seed 9705 of the fault checker.
- **How it showed.** A minute after the planners were killed, copies went from most answers to 5% on all four gateways, until the planners were back. One gateway logged "it does not fit", and the others waited for its build.
- **Cause.** Only planners shrink a group. A gateway chose for itself only if there were no groups at all.
- **Fix.** It also does when its group's scope no longer fits, and goes back when a planner asks for its traffic.
- **Test.** `PlacerTest.withNoPlannerAGatewayLeavesAGroupThatHasOutgrownIt`, which failed before the fix.
- **Notes.** On a real cluster with one gateway, whose group was grown by small writes after the planner was stopped: no copy again before the fix, and one within about 20 s of the stop with it. Seed 9705 was not repeated.
