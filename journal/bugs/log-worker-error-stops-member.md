# An Error in Ratis' log worker stopped a member for good

Status: fixed

- **Found by** reading Ratis 3.3.0, and then shown in a test: no write committed again, with one member or three.
- **Cause.** The worker catches only exceptions. An `Error`, such as running out of direct memory, ends its task; its pool keeps the idle thread, so Ratis takes it to be alive.
- **Fix.** `RaftWatchdog` sees that the thread has left the worker's code, and the member starts again.
- **Test.** `SlowLeaderTest.membersWhoseLogWorkersMeetAnErrorStartAgain`
