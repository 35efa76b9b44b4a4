# A closed gateway stayed in memory

Status: fixed

- **Found by** `WholeSourcesTest`, which ran out of heap once it had thirty cases.
- **How it showed.** 52 closed gateways of 45 MB each were still reachable. Only a process that starts many gateways, as a test does, can meet it.
- **Cause.** An executor that is shut down still waits for its delayed tasks. One of them, the first search for stray graphs, held the whole gateway.
- **Fix.** Closing drops those tasks.
- **Wrong guesses.** JUnit does not keep the test's instances. A thread-local of the engine's warm-up does keep a gateway, but only a process's first.
- **Test.** `WholeSourcesTest`, in a heap of 3 GB.
