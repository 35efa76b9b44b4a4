# Sizing a local cluster's processes

*Superseded for the gateways' collector and inlining by [one core](one-core.md), [many cores](many-cores.md) and [goodput on 32 cores](goodput.md).*

## The problem

24 stores of three replicas make 80 JVMs on one machine. Each would by default size its heap and thread
pools for the whole of it, and the target p99 is 40 ms. Every figure here is from a 32-core, 125 GB virtual
machine shared with other work, mostly at a load average of 40 to 70, so pauses are longer than on a
quiet one. A cluster at its limit crowds itself in the same way.

## Collectors

The first guess was G1 with a 15 ms goal for gateways, and the serial collector for the rest. The logs of the
stand-in workload (3 million edges, 1,000 queries a second) showed that it was wrong for two roles. G1 missed its
goal by far, and a ledger member's young collections took 18 to 73 ms, because what it remembers of recent
writes survives them. Commit `519159d` has those settings.

Then three gateways of one cluster each got a different collector, a 4 GiB heap and their own driver at 1,200
queries a second, at the same time. One run of 60 s after 90 s of warm-up:

| Collector | Last pauses, ms | p99, ms | p99.9, ms | Gateway CPU a query, ms |
|---|---|---|---|---|
| G1, 15 ms goal | 11 to 60 | 30.7 | 57.1 | 0.87 |
| Parallel, 2 GiB young | 24 to 361 | 17.8 | 41.5 | 0.78 |
| ZGC | 0.02 to 0.04 | 17.4 | 32.0 | 0.88 |

The G1 gateway alone also took the writes, which counts against it. Parallel is the cheapest, and its p99 is
good only because at this rate it rarely collects; at ten times the rate its pauses would fall within the 1%.
Gateways and ledger members now use ZGC.

ZGC fills whatever it is given. With a soft limit of half its 16 GiB ceiling and 4 GiB to start with, the demo's
gateway held 6.7 GB. The soft limit now follows the number of loops.

Replicas stay serial, with a 32 MiB young generation: once warm, its pauses were 1 to 4 ms, a paused replica's
queries are hedged, and it starts no threads. They start with room in the old generation and in metaspace, since
the serial collector grows both only by full collections.

## Ahead-of-time cache

A cache was trained on one process that played every role. A cluster of 17 processes, two starts each:

| | Until ready, s | CPU a replica, s | Memory a replica, MB | First query, ms |
|---|---|---|---|---|
| Plain | 7.2, 7.3 | 2.7, 2.4 | 82, 83 | 406, 362 |
| With the cache | 4.4, 5.1 | 1.5, 1.6 | 94, 97 | 154, 141 |

It saves a CPU-second for each process. But training and writing it took about 18 s, it is 68 MB, and it is void
after every build. Without it 80 processes are ready in 10 s. It would only pay on a small machine that starts a
large cluster often, where `--nodes` does more. It is not used.

## Sessions

Nodes were first detached with `setsid`. Linux's autogroup scheduling shares CPU equally among sessions, so on a
full machine a gateway with eight busy loops would be entitled to no more than one replica. Eight spinning tasks in
one group, against eight single ones on two busy cores, got 17% of the CPU with a session for each group, and 29% with
one session for all. Nodes now get a process group each, and stay in the session that started them.

## Warm-up

Each replica compiles the same code for itself. At 1,000 queries a second, their optimizing compilers together used
1.9 cores half a minute into the traffic, and 0.7 after 80 s. A measurement needs minutes of warm-up.

For the demo on two cores, turning the optimizing compiler off looked like the cure for its slow first seconds. It was
not: latency at 100 queries a second stayed above a second for 15 s against 20 s, and was ten times worse afterwards,
though the machine was also busier in that run. The demo's rate follows the cores instead.

## Less inlining

Two thirds of a gateway's CPU in its first minute was the compiler. Five gateways of one cluster, one loop each, got
different options and 600 queries a second each from one driver, so that the machine's drift hit all alike. CPU seconds
over 210 s, from the start of each process:

| | In all | Its loop | Settled, µs a query |
|---|---|---|---|
| ZGC | 136 | 84.2 | 700 |
| ZGC, with limits on inlining and no unrolling | 116 | 84.3 | 710 |
| Generational Shenandoah | 153 | 85.6 | 710 |
| Serial, 64 MiB young, pauses of 3 to 30 ms | 120 | 75.6 | 630 |

With the limits, a gateway was within a tenth of its settled cost after 80 s instead of 120, and lost nothing by then. In a
second such run a replica compiled for 8 s instead of 13, and its loop was 6% slower. They are kept for every role: there are
72 replicas, and the copies that take over after a failure are the cold ones.

- Limits half as wide saved little more compiling, and cost 5% in gateways and 14% in replicas.
- Forbidding the compiler's bets on branches, to spare it recompiling, saved nothing and cost 5%.
- A 4 MiB young generation, meant to stay in the processor's cache, did nothing for replicas.
- I blamed ZGC's extra tenth on its heap getting no huge pages here. Shenandoah gets them and costs the same, so it is the
  barriers. G1 and Parallel are 8 and 11% cheaper, with pauses of 5 to 45 ms, which a p99 of 40 ms cannot afford.

The profile also had 3% of a warm gateway in one method of Jena's tokenizer. It is longer than the 8,000 bytes of bytecode
that the JVM will compile by default, so it had always been interpreted.
