# Less CPU time for a light query

## The problem

The aim was 0.7 of 0.5.0's CPU time for the stand-in, `hubs` and the real drug data, over all roles, on the way to 100,000 queries a second on 32 cores. **It is missed.** The three took 0.92, 1.04 and 0.77. No run at 300 million edges was made.

## The result

A virtual machine of 32 EPYC cores ran the default local cluster at 10 million edges, on seed 5209, which nothing was tuned on. The releases alternated, **one run each**: `bench run --clients 384 --warmup 66s --duration 12s`.
No answer was wrong or refused. The build had 0.6.0's other changes, among them G1 and quicker writes, and also the table of recent constants that was then taken out.

| 0.5.0, then 0.6.0 | Queries a second | CPU ms a query, all roles | Gateways | Ledger and replicas |
|---|---|---|---|---|
| Stand-in | 60,000; 69,700 | 0.297; 0.272 | 0.202; 0.190 | 0.091; 0.079 |
| `hubs` | 81,200; 82,100 | 0.212; 0.221 | 0.180; 0.181 | 0.029; 0.038 |
| Drug data | 71,800; 87,100 | 0.251; 0.193 | 0.241; 0.185 | 0.009; 0.007 |

The host took cores from 0.5.0's stand-in run, so that ratio flatters. On `hubs` the writes' median fell from 52 to 27 ms, and the roles that apply them took more.
An earlier build ran at the same time as 0.5.0, each at 27,000 a second on seed 4127, and took 0.93 on `hubs` and 0.89 on the drug data. The host starved that stand-in run, and both builds fell behind.

## How each change was measured

Two clusters ran side by side, one with a change and one without, on four cores of a shared Xeon with a load of 25 to 70. Each gateway had one loop, G1 and full inlining, and got 1,500 to 3,500 checked queries a second at 10 million edges, seed 1.
After 75 to 130 s, async-profiler ran for 20 s with kernel stacks. A stage that no change touched differed by up to 1.5 µs between the two, and totals by about 3%, so a change is judged by its own stage. Each figure is one such pair. No answer was wrong.

## What each change gains by itself

| Change | Workload | µs a query |
|---|---|---|
| **Known heads.** A loop keeps what Netty made of a head's bytes, apart from the target, the length and `X-Request-Start`. | Stand-in | Decoding 4.6 to 0.7 |
| **Terms spelt into the answer** from their piece's ready JSON | Stand-in | Terms and JSON 24.0 to 20.7 |
| **`?x = <iri>` and `!=` go by ids**, and the table of `COUNT(DISTINCT)` grows in one step | Drug data | Sorts, groups and filters 73 to 48, but from two pairs whose other stages differed by a tenth |
| **Advice is reused.** Where a join's first look-ahead keeps giving one order, that is taken up to 15 times without a look. | Drug data | Looking 34 to 13, but worse orders take back 6 to 10; in all 315 to 300 |
| | `hubs` | Looking 49 to 42; the engine 100 to 92 |
| `DISTINCT` hashed by column; sort keys gathered by column | Stand-in | 12.0 to 11.8, which is noise |
| **A look-ahead counts as 800 look-ups,** not 200, so a join gives up looking sooner where that gains little | `hubs` | Looking 32 to 25; the engine 81 to 71 |
| | `hostile` | The engine 68 to 68 |
| **Cheaper pricing of a join's prefixes:** masks made once, and no search for a component that is plainly read | `hubs` | Pricing 11.8 to 4.7, from two pairs |

Not measured apart: a loop of its own for lists of one value, no warming of a dictionary's small pieces, names copied by words, and four streams taken off every query's way.

A known head keeps nothing that can lapse. Tokens, origins and rights are checked for each request, on a header table that the loop's connections share and so find in the cache. Heads are compared in constant time, since they hold tokens.

## What lost, or was not built

| Idea | Result |
|---|---|
| Sending each answer at once, from a buffer that the loop keeps | HTTP 27.0 to 24.9, but the kernel's sending 15.5 to 17.7. Answers still leave together. |
| Writing answers outside the heap, to send them without a copy | Not built. The copy is 2.6 µs, mostly of long answers, and fragments are slower to copy into native memory. |
| A table of recent constants by their hash, checked by one read | Finding them went from 5.9 to 4.5 on `hubs` with one loop. With 22 it was 7.1 against 0.5.0's 4.3, and on the drug data 1.7 against 2.9. |
| A loop that rests from its first request until its round's result | Waking and reading 15.5 to 12.9 with three loops, and no change in the total |
| Beginning the fiber after the snapshot, with no timer or listing until it yields | Not built. Fibers, futures, the timer and the listing are about 5 µs together, and admission must judge a request when it arrives. |
| A plan's header as ready bytes, and a wording that leads to its class | Not built. All of the head is 1 to 1.5 µs, and the class is found in 1. |

## Why the engine had grown dearer

The engine as a whole took the same as 0.5.0's on the stand-in, 76 µs. Its look-ups were 9 cheaper, and its joins 11 dearer. Three causes showed.

- A look-ahead prices merges, folds and intersections at each extension: 11.5 µs against 9.0 on the stand-in, and 12 of 42 on `hubs` in the pricing alone. It searched a pattern's slots anew for each pair of patterns.
- Each booking of memory asked a synchronized method for the size of the proofs about stores. All loops shared that lock.
- Since then, every answer is also hashed for its `ETag`, which takes 0.6 to 4 µs.

The first is smaller now, and the second is gone.

## The profile beside the floor

The gateways of the runs above, for 5 s late in the warm-up, without the compilers. The floor is the stand-in's, and mostly an estimate. The rate during a profile is known only to about 5%.

| µs a query, 0.5.0 and then 0.6.0 | Stand-in | `hubs` | Drug data | Floor |
|---|---:|---:|---:|---:|
| Kernel: sending, reading, waking | 39; 39 | 33; 34 | 33; 33 | 9 |
| HTTP, routing, admission, fibers | 38; 33 | 31; 28 | 30; 26 | 2 |
| Form, wording | 6; 6 | 6; 6 | 5; 5 | 1 |
| Plan choice, learning, rounds | 10; 11 | 9; 9 | 6; 6 | 2 |
| Preparing one-offs | 15; 15 | 11; 10 | 0 | 6 |
| Look-ups, constants | 30; 24 | 45; 32 | 57; 38 | 8 |
| Joins, look-ahead | 17; 21 | 28; 30 | 43; 33 | 3 |
| Sorts, groups, filters | 7; 8 | 1; 1 | 57; 35 | 3 |
| Terms, JSON, the `ETag` | 24; 29 | 5; 6 | 19; 18 | 8 |
| Writes, collector, other threads | 19; 16 | 13; 13 | 1; 1 | 7 |
| **All** | **204; 201** | **182; 171** | **252; 194** | **49** |

**What limits it now.** A third of a gateway is the kernel and the way to and from the engine, and that hardly moved. Outside the kernel no method has over 3% of the stand-in.
One-off shapes still take about 480 µs each, spread over the parser, the outline, the optimizer and the builder, all on cold code. On this seed the quicker JSON did not show at all: finding a term's piece took 4 µs, and the `ETag` 4.
The roles that apply writes add a sixth to nearly a third of the total in a cluster's second minute.

**Wrong guesses.** That decoding, fibers and copies were a tenth of a query: they gave 4 µs. And that G1 would bring a tenth: the collector's own threads fell by 2 to 4 µs, and nothing else clearly did.
