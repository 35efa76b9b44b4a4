# Less CPU time for a light query

## The problem

The aim was 0.7 of 0.5.0's CPU time for the stand-in, `hubs` and the real drug data, over all roles, on the way to 100,000 queries a second on 32 cores. **It is missed.** RESULT

## How it was measured

Two clusters ran side by side, one with a change and one without, on four cores of a shared Xeon with a load of 25 to 70. Each gateway had one loop, G1 and full inlining, and got 1,500 to 3,500 checked queries a second at 10 million edges, seed 1.
After 75 to 130 s, async-profiler ran for 20 s with kernel stacks. A stage that no change touched differed by up to 1.5 µs between the two, and totals by about 3%, so a change is judged by its own stage. Each figure is one such pair. No answer was wrong.

## What each change gains by itself

| Change | Workload | µs a query |
|---|---|---|
| **Known heads.** A loop keeps what Netty made of a head's bytes, apart from the target, the length and `X-Request-Start`. | Stand-in | Decoding 4.6 to 0.7 |
| **Terms spelt into the answer** from their piece's ready JSON | Stand-in | Terms and JSON 24.0 to 20.7 |
| **`?x = <iri>` and `!=` go by ids**, and the table of `COUNT(DISTINCT)` grows in one step | Drug data | Sorts, groups and filters 73 to 48 of 369 and 315; two pairs, so about 15 of it is real |
| **Advice is reused.** Where a join's first look-ahead keeps giving one order, that is taken up to 15 times without a look. | Drug data | Looking 34 to 13, but worse orders take back 6 to 10; in all 315 to 300 |
| | `hubs` | Looking 49 to 42; the engine 100 to 92 |
| `DISTINCT` hashed by column; sort keys gathered by column | Stand-in | 12.0 to 11.8, which is noise |
| **A look-ahead counts as 800 look-ups,** not 200, so a join gives up looking sooner where that gains little | `hubs` | Looking 32 to 25; the engine 81 to 71 |
| **Cheaper pricing of a join's prefixes:** masks made once, and no search for a component that is plainly read | `hubs` | Pricing 11.8 to 4.7, from two pairs |
| Recent constants are remembered by their hash | `hubs` | Finding them 5.9 to 4.5 |

Not measured apart: a loop of its own for lists of one value, no warming of a dictionary's small pieces, names copied by words, and four streams taken off every query's way.

A known head keeps nothing that can lapse. Tokens, origins and rights are checked for each request, on a header table that the loop's connections share and so find in the cache. Heads are compared in constant time, since they hold tokens.

## What lost, or was not built

| Idea | Result |
|---|---|
| Sending each answer at once, from a buffer that the loop keeps | HTTP 27.0 to 24.9, but the kernel's sending 15.5 to 17.7. Answers still leave together. |
| Writing answers outside the heap, to send them without a copy | Not built. The copy is 2.6 µs, mostly of long answers, and fragments are slower to copy into native memory. |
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

PROFILE
