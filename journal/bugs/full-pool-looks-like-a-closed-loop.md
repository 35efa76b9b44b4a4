# A closed loop is refused, and a tiny pool's overload is not

Status: open

- **Found by** runs of the benchmark.
- **How it shows.** Over 32 clients for each loop, each awaiting its answer, get needless 429s. An overloaded client with fewer connections gets none, and its requests time out in its own queue.
  On one node of two cores, 48 clients had 4,070 queries a second answered and none refused. 256 that ignore `Retry-After` had 1,510 answered, and 90% refused.
- **Cause.** Once a pool has requests waiting in the client, it sends one on each connection as soon as that is answered. So does a closed loop. The gateway receives the same bytes at the same times from both, however long the pool's queue is. Any rule that refuses one of them in that state refuses the other, and [the limit of 32](../full-pools.md#where-closed-loops-lose) only chooses which loses.
- **What was considered,** on paper. Nothing was built.
  - How the queue began differs in the two tests, and a rule on that could pass both. It would refuse 16 ordinary workers once the gateway became their bottleneck, and miss an overload that starts out of silence.
  - Refusing for a while as a probe: a pool's connections then fall idle. So do those of a closed loop that obeys `Retry-After`, and the probe is itself a refusal.
  - Ending the refusals once they have left no connection idle for a while. A pool at five times the peak has none idle either, and would then time out.
  - Only the client can settle it, by saying for how long a request has waited there.
- **Tests,** expected to fail. `BriefWorkTest.manyClientsThatEachAwaitTheirAnswerAreNotRefused` and `FullPoolTest.theExcessOfATinyPoolIsRefusedToo`
