# The tail on one-core machines

## The problem

Sixteen one-core machines peaked at 7,000 queries a second and held only 2,500 within 40 ms. [One core](one-core.md) had been tuned on a pinned core of a large machine, and none of it explained that gap.

So each gateway wrote a line for every query, with the time of each phase, and the lines were matched with the collector's log. That patch was never committed.
Unless it says otherwise, a figure is one run of 10 to 40 s on 16 virtual machines: the stand-in with 20 million edges, seed 7, 4,000 queries a second (about 300 for each gateway), 5% writes.
Variants ran side by side on different gateways where they could, and the machines differ by a factor of two, so only large differences mean anything.

## What the tail was not

| I suspected | Measured |
|---|---|
| The network | A bare round trip has a p50 of 1.1 to 2.5 ms, and a p99 of 3 to 6 when idle and 4 to 9 under load. |
| Heavy queries, and their lane | A query computes for 0.4 ms at the median and 4 to 9 ms at p99. None went to the lane. The slowest 1.5% had computed for only 2 to 6 ms. |
| New shapes | In those slowest, parsing and planning were under 1 ms together. |

The slowest queries were ordinary ones, which waited because the whole gateway had stopped or slowed. At one moment the p99 inside the gateway was 18 ms on one machine and 65 on another.

## The collector

| Setting | Pauses | p99 inside the gateway, ms |
|---|---|---|
| G1 with a goal of 10 ms and a young generation from 1% (as it was) | 1 to 3 a second, of 9 to 12 ms; in bursts, 13 within 700 ms | 24 to 310 |
| Shenandoah, generational or not | under 2 ms, but a cycle takes half the core | 83 to 536 |
| Serial, young 500 MB | one in 8 s, of 28 to 45 ms | 31 to 129 |
| G1, young 450 MB, heap touched beforehand | one in 8 s, of 26 to 38 ms | 30 to 75 |
| The same from percentages, and not touched | one in 10 to 20 s, of **70 to 130 ms** | 16 to 312 |
| Touched again, with the changes below, at 3,000 a second | one in 25 s, of 21 to 47 ms | 16 to 32, and 135 on one sick machine |

**A pause goal was the wrong aim.** A pause of even 10 MB took 5 to 11 ms here, so G1 could never meet 10, shrank the young generation to 10 MB in trying, and stopped the gateway for 3% of the time.
A p99 forgives a pause of 30 ms if pauses are well under 1% of the time.

**Untouched memory costs 4 ms a megabyte on these machines.** I first blamed the 130 ms on survivors. The log had `User=0.01s Sys=0.05s`: each pause promoted 13 MB into regions that the host had yet to provide.
Before that I had lost a run to `InitialRAMPercentage`, which is no floor: G1 gave back half the heap after its first marking, whose remark pause also took 85 to 100 ms while it unloaded classes.
The heap is now touched at the start and kept, and classes are not unloaded. The touched part is bounded, since several nodes may share a large machine.

What survived was mostly the plans of shapes that never came again. A shape is now remembered, in a flood of new ones, only when it comes a second time.

## Other threads

Stalls of 300 to 800 ms had no pause in them. Some came 20 s apart, which is how often a serving copy saves itself. A thread of equal priority halves the loop's speed for twice its own length, and the backlog outlasts that.
Storage, learning and planner threads now run at niceness 7 on one or two cores, as do the compiler and G1's marking once the gateway is warm. Building a copy keeps its priority, since nothing is worth more to a gateway that has none.
This was not timed apart from the collector's change. `SCHED_IDLE` for such threads showed no clear gain, and would starve merges under overload.

## Rounds that overlap

A query waited for the snapshot round under way, and then for its own. Now a round begins when its pace is due, with up to three out, and a later round serves the earlier ones' waiters too.

| On six gateways, 11 s each way | p50 of the wait, ms | p90 | p99 |
|---|---|---|---|
| One round at a time | 4.2 to 7.6 | 7 to 39 | 14 to 144 |
| Overlapping | 3.6 to 5.9 | 6 to 15 | 13 to 55 |

A pace of 2, 4 or 8 ms moved the gateways' median by about 1 ms either way, and their CPU by nothing that we could see. It moved the busier members from 31 to 45% idle. The pace is now 6 ms.
Overlap also let a relay's readers ask twice as often, which took a one-core relay to 4,000 packets a second each way and 75% busy, so its readers are now paced to 2,500 rounds a second for each core.

Considered and not built: groups of three relays that every write must reach, so that a read takes two hops and not four. A group that lost two would stop all writes, and no clock may be used to shut it out.

## Slow holders

A holder reported its load with each answer, which was believed for 100 ms. But with thirty holders a gateway hears from each every 150 ms, so a machine of half the speed got an equal share.
A gateway now draws holders by the inverse square of their mean time. On 48 machines the fastest then handled 2,140 packets a second and the slowest 1,210. The p99 showed no gain that we could tell from the noise.

## What is left

At 550 queries a second, a good machine spends 25% of its core in the event loop, 5% compiling and collecting, and 28% in the tunnel that carries its packets, at about 0.1 ms a packet.
Of 2,900 packets a second, 1,100 are requests and answers, about 850 the clients' acknowledgements, and 670 snapshot rounds. **An engine that cost nothing would only double the rate.**

And clients stay with their gateway, so the worst machine sets the p99. One of thirteen, whose host took 15% of it and ran it 2.5 times slower than the best, was alone the reason that 3,000 a second missed 40 ms.
Passing its queries to others would save it the run and the rounds but cost it as many packets; by arithmetic that is a fifth of its load, so it was not built. A balancer that prefers the least busy gateway is the cure.

## Afterwards

On fd2ad6b1 and other machines (seed 13), 16 held 4,500 a second with a p99 of 24 to 30 ms and peaked at 11,000 to 11,800, where they had held 2,500 and peaked at 7,000. That includes cheaper reads and writes.
48 peaked at 14,400, and had a p99 of 37 to 50 ms at 3,000.

A heap that is kept has a price. It grew to its limit of 1,200 MB on a gateway that also held replicas, and the kernel killed that one of 40 at the end of its first build; five others had under 250 MB to spare.
The limit is now 25% of the memory and not 30%. That was not tried again.
