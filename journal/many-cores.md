# Sizing a local cluster's gateways and the driver for 32 cores

## The problem

With 300 million edges, a default local cluster took 40,000 queries a second at a p99 of 19 ms, 45,000 at 43 ms, and fell behind at 50,000. Over a third of the machine was idle.
The limit was the driver: at 0.085 ms a query, its four loops are full at 47,000. Half of that is the kernel's, and a third is checking answers, so it was given more loops and not made cheaper.
With six, the same cluster answered 55,000 a second to 1,024 clients. With 100 million edges at 45,000 a second, six loops gave a p99 of 14.5 ms and eight gave 17.3, in one run of 12 s each.

## The gateways

The host's speed drifts by a fifth within minutes. So the two gateways of one cluster were started with different options, and each got 22,500 queries a second from its own driver at the same time.
The stand-in had 60 million edges, seed 211 and 5% writes. Each row is one run of 15 s, about a minute after the gateways started. Times are in ms.

| The other gateway has | p50, with 11 loops | the other's | p99, with 11 loops | the other's | CPU a query, with 11 loops | the other's |
|---|---|---|---|---|---|---|
| 8 loops | 2.83 | 4.08 | 15.9 | 21.6 | 0.307 | 0.293 |
| 14 loops | 2.53 | 2.29 | 16.5 | 15.0 | 0.300 | 0.310 |
| The JVM's usual inlining | 3.02 | 2.86 | 17.7 | 19.2 | 0.298 | 0.284 |
| The same, with the gateways swapped | 2.50 | 2.37 | 14.5 | 16.6 | 0.307 | 0.298 |

- **Loops stay at 11.** More trade CPU time for latency at about the same rate as fewer do the reverse.
- **A process with over eight loops inlines as usual.** That saves 3 to 5% of its CPU time and 5% of the median, and its p99 was about 2 ms higher, perhaps because it was still compiling.
  [On one core](one-core.md#the-compiler) it loses.
- **The heap starts at 448 MB a loop.** With 2.4 GB in all, a gateway paused for 13 ms every 0.9 s, which is 1.5% of the time and so sets the p99. With 5 GB it pauses as long, half as often.
  The two sizes were not compared side by side.

## What is left

A gateway at 36,000 queries a second, with 300 million edges, in percent of its CPU time: finding keys' lists 20, the kernel 20, writing results 10, the newer layers' key filters 7, the side loop (snapshots and commits) 6, parsing 5.
Replicas serve no query, yet take 1.3 ms for each write. Half of that is in the kernel, mostly waking threads, and a tenth is applying it.
