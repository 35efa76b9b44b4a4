# Heavy queries from the stores rested for each other's fragments

Status: fixed

- **Found by** the figures of the heavy workload with `copies=off`: six clients kept only three of eight cores busy, and the p99 was fifteen times that on a copy.
- **How it showed.** A query that needed over 100 ms took several times as long, though cores were idle.
- **Cause.** On a machine with no idle core, long fibers in `base/wire` rest, to leave cores to light requests. Each fragment is a new fiber, so the fragments of a query that had computed for 10 to 100 ms all counted as light requests. A few such queries took the long ones down to a tenth of a loop. Wake-ups alone can look like a shortage of cores.
- **Fix.** A request counts for that rule only during its first 2 ms of work, on all nodes together. At level 3 a fragment says whether its query is past that. Priorities are unchanged.
- **Test.** `RunQueueTest.longFibersRestOnlyForRequestsThatComputeLittleOnAnyNode`
