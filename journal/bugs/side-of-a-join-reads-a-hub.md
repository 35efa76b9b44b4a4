# The side of a join reads a hub whole

Status: fixed

- **Found by** `bench regret --edges 4M --seed 61 --rate 200 --copies-off --draws 30000 --workload hubs`, against one process with no serving copy.
- **How it showed.** Regret was 1.58 at first, 1.63 after 30 s and 1.52 after two minutes, with 22, 16 and 10 of 2,000 queries astray. Release 0.5.0 has 1.13, 1.01 and 1.10, with none. Nearly all were of one shape, and read 9,400 entries where 200 would do, in about 10 ms.
- **Cause.** `Sides` builds a side as an unplanned step, so that history does not hear of it. Such a step also has no `Lookup`, so stores do not announce its long lists, and no detour is tried.
- **Fix.** A side now keeps its look-ups, which gives 1.47, 1.25 and 1.37, with 1, 0 and 0 astray. That meets the targets. What else keeps it above 0.5.0 is not traced. The `heavy` workload from the stores took 51.0 and 49.5 ms of CPU a query with it, and 53.1 and 51.6 without, on four clusters side by side.
- **Test.** None but that benchmark.
