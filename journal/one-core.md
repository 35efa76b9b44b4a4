# What a query costs a gateway, and the tail on one core

*Its rehearsal is superseded by [warming up on real queries](warming-up.md).*

*Superseded for gateways of over eight loops by [goodput on 32 cores](goodput.md).*

## The problem

With a serving copy a query is all computation, and the limit by arithmetic is about 0.15 ms. A gateway pinned to one core, with TLS, took 0.74 ms,
and a new one refused most of 1,000 queries a second for 55 s.

Unless it says otherwise, a figure is one run of the stand-in (10 million edges, 5% writes, 200 connections) on one core of a 32-core machine that
others kept at a load of 30 to 50. That machine's speed drifted by half within the hour, so only gateways that ran side by side are compared.

## Where the time goes

At 800 queries a second, warm, in percent of the process:

| Storage | Operators | Kernel | TLS | HTTP and Netty | Collector | Parsing | Planning, learning | Snapshots | Results | Calls, admission, fibers |
|---|---|---|---|---|---|---|---|---|---|---|
| 33 | 11 | 16 | 5 | 8 | 5 | 4 | 5 | 3 | 2.5 | 3 |

I expected result writing, the lexer or the one-off shapes to stand out. None does: the one-offs' parsing and planning are about 4%, and outside storage no method of ours has 1%.
Half of storage's share is waiting for memory. The arithmetic assumed warm caches, and a query's 90 KB of garbage and scattered reads leave nothing warm.
So the gains were in the JVM's settings, which touch everything, and no second HTTP encoder or parser was written: each could have saved about 2%.

## The collector

| Side by side, closed loop | CPU a query, ms | Pauses, ms |
|---|---|---|
| ZGC | 0.74 | none, but its worker takes half the core in bursts |
| Serial, with huge pages | 0.53 | 7 to 51 |
| Later: Serial | 0.586 | 11 to 47, and in another run a full one of 296 |
| G1, with huge pages | 0.591 | 10 to 16, and up to 35 |

ZGC has barriers, wide pointers, and no huge pages unless the kernel gives them to shared memory. The three were not measured apart. This reverses
[the earlier choice](process-sizing.md#collectors): a gateway that computes on its own heap and copy pays more for them than one that waits for replicas.
G1 won over Serial because it has no full pause. It still stops for 85 to 120 ms every four minutes to end its marking.

- What survives is mostly new shapes and their plans, which stay. G1 copied 3.3 MB in each pause, for 8 of its 15 ms. They are now promoted at once, and pauses were 7 to 12 ms in a later run.
- Serial with a young generation of 24 MB paused for 4 to 26 ms, so a smaller one alone is no cure.
- G1's young generation is at least 5% of the heap, and the heap grows when collecting is dear. A gateway reached 11 GB, and paused for 40 ms. A floor of 1% [gained little](#one-machine-at-300-million-edges), and [did harm on real one-core machines](tail.md#the-collector).

On 32 quiet cores, with one replica a shard, three alternating runs each:

| | Peak, queries/s | Gateways' CPU a query, ms |
|---|---|---|
| ZGC, 14 loops | 34,400, 32,900, 32,400 | 0.40 to 0.42 |
| G1, 22 loops | 40,400, 44,500, 33,400 | 0.44 to 0.54 |

The last run held 40,000 until its final seconds, for no cause that was found. So the one-core saving does not show here; more busy threads may share the same physical cores.
With 72 replicas at 38,000 a second, the parallel collector was no cheaper than G1 (0.42 to 0.47 ms against 0.40 to 0.52).

## One machine at 300 million edges

A default local cluster on 32 cores (72 replica processes, seed 1, 3,400 connections), restarted on its data for each run. `bench ladder` ran a closed loop for 33 s and then
each rate for 8 s, so nothing was held for long and the replicas were still warming. Runs took turns with G1's floor at 5% and 1%; the cells have the second and third run of each.

| | Floor of 5% | Floor of 1% | CPU a query in all, ms |
|---|---|---|---|
| Peak, queries/s | 36,000, 37,500 | 40,300, 37,400 | 0.57 to 0.62 |
| p50 and p99 at 24,000, ms | 2.8 and 20, 2.4 and 16 | 2.5 and 19, 2.4 and 18 | 0.64 to 0.68 |
| At 30,000 | 3.1 and 23, 3.3 and 23 | 3.2 and 21, 3.5 and 23 | 0.59 to 0.64 |
| At 36,000 | 5.2 and 63, 6.4 and 135 | 5.1 and 50, 8.2 and 59 | 0.56 to 0.62 |

In the first run of each, the cores waited 237 and 395 s for the host. Those peaked at 28,500 and 22,000, and refused some of 24,000. No answer was wrong in any.

So the goodput is between 30,000 and 36,000, short of 45,000, at 0.6 ms a query and not 0.35. Gateways take 0.44 to 0.50 ms, of which storage is 42%, the operators 11%,
sending 8% and results 4%. Replicas, which serve no query, take 0.10 to 0.12, or over 2 ms a write; with one replica a shard it was 0.04. Those two are where the rest must come from.
The copy of 3.9 GB took 273 s to build. With the lower floor G1 grew its heap further, to 12 and 16 GB in two runs, while using under 3.

## TLS

A handshake took the JDK about 2.5 ms when warm, and over 10 when cold. On real machines that was a trap: clients timed out, connected again, and for 100 s
the gateways only shook hands with peers that had left. Netty now uses BoringSSL, whose gain was not measured by itself. And a connection's first bytes wait in `Handshakes`, which
drops closed ones, takes the newest first and rests as long as it worked.

## The compiler

The optimizing compiler takes 20 s of a gateway's first minute, and 3 to 5% after five. While it runs, the loop gets half the core.

| Side by side | Refused in the first 60 s at 700/s | In 40 s at 700/s | In 40 s at 1,000/s |
|---|---|---|---|
| As it was | 1,248 | 282 | 491 |
| Background threads at niceness 10 | 552 | 0 | 0 |

That trial also lowered the learning, planning and marking threads. Queries wait for some of those, so only the compiler is lowered, once the gateway is warm.
The JVM's usual inlining, in place of [our limits](process-sizing.md#less-inlining), doubled the compiling (48 s against 25), and three minutes later was still slower.

What is left of the tail is queueing. At 1,000 a second the core was 72 to 77% busy and the p99 about 150 ms; each bad second had the loop running flat out or the host
stealing a quarter of it. At 700 a second the p99 was 25 ms. Light queries behind heavy ones were not counted apart.

## Warm starts

| Offered 1,000 a second from readiness | Ready after | Refused | Nothing refused after |
|---|---|---|---|
| ZGC, the JDK's TLS, 500 requests of rehearsal | 10 s | 39,000 and 43,000 | over 60 s |
| Serial and BoringSSL | 10 s | 35,000 | 45 s |
| A rehearsal of 60 s, and the copy built meanwhile | 70 s | 2,700 to 3,000 | 10 to 20 s |
| That, with an ahead-of-time cache | 67 s | 850 | 5 s |

The rehearsal is a whole cluster of one node inside the process, with made-up data and queries. It needs no hook in the engine, and warms writes, TLS and the building of copies too.
Made-up queries on the real data would have left their shapes in the statistics log, and so in the placement. The stand-in's generator was not used, since the engine must not know it.

- The first made-up graph had hubs on every link. A few queries took seconds, and only 8,000 ran. Now about 20,000 do.
- The ahead-of-time cache doubled the rehearsal's requests. It is not used: it is 97 MB, void after every build, and its training is a rehearsal in a process that must then exit.
- The first seconds are still slow. Each of 500 shapes is parsed three times and planned, and real data takes branches that made-up data did not. Replaying history's shapes was not tried:
  the log has no query texts.

## Smaller changes

By their share of the profile before; none was timed by itself.

| Change | Was |
|---|---|
| Plain dates are compared as text | 2% of the CPU, 12% of the garbage |
| The audit log is written every 100 ms, not 20 | 2% |
| A commit's timer is the loop's own | 1.3% |
| One SHA-256 digest for each thread; a plan remembers where it is served | 0.3% each |

At three times its peak, a gateway served about 90% of the peak. Its refusals took 9 to 13 ms at the median and 42 to 47 at p99, once sent.
Thirty closed-loop clients were refused after a stall, which had spoiled the measured pace, so forty patient requests are now always kept.

The driver spent 36 s of CPU computing answers before each run, and 10 s once they are in a file. Its 0.08 ms a query is unchanged.
