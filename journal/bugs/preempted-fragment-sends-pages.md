# A preempted fragment sent a page for work that it had not done

Status: fixed

- **Found by** `BusyReplicaTest` on a machine with a load of over 60.
- **How it showed.** A starved replica sent 111 pages in 400 turns of its loop, where the test allows 100. Each page costs a round trip.
- **Cause.** A page leaves after 5 ms of work. `Fiber.computingNanos` counts the running slice by the wall clock, so one preemption passed for a page's worth.
- **Fix.** `FragmentRun` counts only slices that have ended, which are charged by processor time.
- **Test.** `BusyReplicaTest.aStarvedReplicaDoesNotSendAPageForEachSlice`, unchanged. It shows the bug only on a crowded machine.
