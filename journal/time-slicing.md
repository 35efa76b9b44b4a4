# Time-slicing

## The problem

Twenty clients sending 30-second queries should less than double the light queries' p99. Every
fiber passed after half a millisecond, yet light queries took seconds. **The target is not met**:
the seconds are gone, but the p99 is still about three times its usual value, or more.

## Method

Three packed nodes on five cores, stand-in workload, 3 million edges, 600 queries a second with 5%
writes. The heavy clients send a filtered cross join (work on the gateway), a filtered four-way star
(on the replicas) and a sort of every triple. Other work shared the cores, and the p99 without heavy
clients ranged from 10 to 40 ms between runs, so only large differences mean anything.

| Each row adds to the last | Light p50 | Light p99 | p99 in the nearest run without them |
|---|---|---|---|
| Every fiber takes a slice in every turn | 76 ms | 2,425 ms | 14 ms |
| One queue of long fibers; big sorts and rehashing off the loop | 96 ms | 4,555 ms | 11 ms |
| All three findings below | 14 ms | 73 ms | 25 ms |

## The design

A fiber is long once it has computed for 20 ms, or is predicted to be heavy. A loop's long fibers
share one slice in each turn. While a short HTTP request is in flight on that loop they rest four
times as long as they ran; otherwise they do not rest. Resting after any recent short work was
rejected unmeasured: sparse traffic, or the query's own fragments, would hold back a lone query.

## Wrong guess: that the queue would be enough

It changed nothing on the mix. Running each kind alone, with a profile and a GC log, showed why.

- **The collector.** ZGC took about half of all samples. Once a sort held more than the soft heap
  limit of 896 MiB, it ran over 25 cycles a second that freed nothing. The limit now follows the old
  generation (`HeapTarget`).
- **Young fragments.** The star left the light median at 30 to 100 ms. A heavy join is hundreds of
  fragments, each too young to count as long. Fibers that outlast a slice now go one at a time,
  youngest first, and a long query's fragments are long from their start.
- **Whole batches.** Filters, groups and page writing looked at the clock once in 8,192 rows. They
  now count their effort row by row.

The three were not measured apart.

## What is left

- The first seconds of a new kind of heavy query are the worst (p99 of 100 to 500 ms). Compilation
  is the likely cause: it was 28% of one profile.
- `TermTable` still grows on the loop, and a sort on another thread runs to its end when cancelled.
- A replica-only node never rests, since it has no HTTP requests. That layout was not measured, nor
  was the speed of a long query alone.
