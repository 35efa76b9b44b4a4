# Quick tests

## The problem

CI took 20 to 25 minutes on 32 cores. Maven tests a module before it builds those that depend on it, so ten modules' tests ran in a chain while most cores idled.
Added up, the classes took 4,290 s, and the two fault runs 98 and 208 s more.

All times here are from a machine that other work shared, so they are rough.

## One queue

Modules now pack their tests into jars, and `verify/suite` gives them all to one Surefire, whose processes each take the next class. The longest start first.
On 12 cores the first version ran all 3,643 tests in 19 min 42 s: the build, 12 minutes for the queue with six processes, and five for the fault runs.

| Other option | Why not |
|---|---|
| A Maven for each module, side by side | No common queue, and one module has two thirds of the work. Not tried. |
| JUnit's own launcher under `xargs` | We would keep class paths and reports ourselves. Not tried. |

The price is one class path and one working folder for all tests. The root pom therefore pins the libraries that RDF4J would displace. The ledger's tests lose their three threads, so its longest class takes 252 s, not 88.

The fault runs check the manual's seconds, so they must not compete for cores. With eight cores or more they get a quarter of them, beside the queue, and otherwise they follow it.
From the sums, 32 cores should need about seven minutes, and two about 75. Neither was measured.

## The quick tier

On two cores the build with its static checks took 228 s, and 421 s of CPU time. With only the JVM's first compiler and the parallel collector, Maven takes 194 and 314 s.

The aim was every test that needs no real time and no other program. Those took over 800 s of CPU time, too much for ten minutes with the build. So the tests with the most data or cases moved to the full tier, with their sizes unchanged.
A fresh clone then took 8 min 10 s on two free cores, and twice about 11 minutes on two that a cluster was also using.

Tiers are in one list, `verify/suite/full.txt`, and not in tags, since the list also gives the order and shows at a glance what `./check` leaves out.

## Waits

`ScaledTime` can be hurried for a whole process. Passing a clock to each part would be cleaner, but the way to a shard's store leads through the replica, which was being replaced.

| Test | Waited for | Before | After |
|---|---|---|---|
| `LongSnapshotTest` | The minute of an old version | 75 s | 13 s |
| `GraphHomesTest`, one method | A store that must be searched | 62 s | 11 s |
| `PreparedLoadsTest` | Loads to settle | 25 s | 8 s |
| `CopyBuildingTest`, one method | A silent planner | 21 s | 4 s |
| `CallMemoryTest`, one method | Pauses between tries | 19 s | 3 s |

With the gateway's reminders switched off, the hurried `LongSnapshotTest` still fails.

The three tests of an upload's patience still wait 80 s in all, and `WritesThroughFaultsTest` 18 s. They show that a load outlasts every shorter timeout on its way. Those of the writer and the network do not go by `ScaledTime`, so hurrying would make these tests prove less.

## Failures by chance

A gateway's death had [a cause](bugs/gateway-died-amid-loads-of-long-literals.md). `ReplicaMemoryTest`, whose [one failure](bugs/busy-replica-taken-for-gone.md) was mended on an inference, passed nine times of nine, three at once on six cores.
