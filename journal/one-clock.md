# One clock

**Problem.** There were four interfaces for time (`core.Clock`, `Permits.Clock`, `Scheduler`, `Timers`), and 137 files went past all of them to `System.nanoTime`. So tests of the scheduler spun on a real core and counted slices, and failed on a slow host: one saw 267 against a limit of 200.

**Decided.** `core.Clock` gives elapsed time, the time of day, CPU time and timers. Code that was already given a clock is given this one. All other code reads its thread's clock through `Time`. Only `SystemClock` reads the machine's, which the forbidden-apis plugin enforces. The benchmark and the fault checker share no code with the product, so each has a `RealTime` of its own.

| Option | |
|---|---|
| A constructor parameter everywhere | The most explicit. But `Fiber`, `Deadline` and `CpuAccount` are reached statically or made by the thousand, so the parameter would pass through hundreds of classes that never read it. Weighed on paper. |
| One replaceable clock for the process | Test classes share a JVM, and threads that an earlier class left behind would see time jump. Weighed on paper. |
| A `ScopedValue` | A fiber is a bare continuation, which begins outside the scope that would bind it. Weighed on paper. |
| **A clock for each thread** | Chosen. State already belongs to one event loop, so its time can too. Outside tests a read costs one more load of a static field. |

`VirtualLoop` is a Netty event loop whose ticker is such a clock. It jumps to its next timer when idle, and its tasks say how long they compute or stall. `RunQueueTest` runs on it with its assertions unchanged.

## What it does not cover

- A thread that sleeps or parks still waits in real time. Only timers on a loop are virtual.
- `ScaledTime`, the former `core.Clock`, stays as a view of the clock that tests of whole clusters can hurry. Those have real sockets and many threads, so they cannot run in virtual time.
