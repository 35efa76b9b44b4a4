# A pause outside an event loop could end at once

Status: fixed

- **Found by** CI on a busy machine.
- **How it showed.** `RaftSenderTest` failed: four rests of 250 ms took under a second.
- **Cause.** `Fiber.sleepNanos` parked once, and a park ends at once if the thread has a wake-up left over.
- **Fix.** It parks until its time is over, or the thread is interrupted.
- **Test.** `FiberTest.aThreadSleepsItsTimeThoughItWasWokenBefore`
