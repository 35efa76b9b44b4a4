# Time-slicing

*Superseded by [one scheduler](scheduler.md). Long queries still give way in slices.*

## The problem

Twenty clients sending 30-second queries should less than double the light queries' p99. Every
fiber passed after half a millisecond, yet light queries took seconds. A first design left their p99 at three
times its usual value; [the second](#from-three-times-to-under-two) meets the target.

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

## The first design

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

## From three times to under two

`bench heavy` at 1,000 queries a second, with 3 million edges on four cores of a busy machine. Each row is one
run of three rounds, and adds to the row before.

| Change | Light p99 alone, and beside them | Each round's ratio |
|---|---|---|
| The first design | 18.7, 80.9 ms | 2.7, 2.9, 3.6 |
| Rest after any short fiber in the last 20 ms, on replicas too | 11.5, 23.3 ms | 1.9, 1.7, 2.3 |
| Breathe while reading a page; long from 100 ms | 11.2, 23.0 ms | 2.1, 2.8, 1.8 |
| A tenth of the loop, pages of 2,048 rows, the clock four times as often | 9.3, 13.3 ms | 1.7, 1.4, 1.2 |
| The same again | 16.8, 31.0 ms | 2.5, 2.0, 1.1 |

Resting after any recent short work, rejected above, was the larger gain. Between two requests nothing is in flight,
so the loops had run flat out: 134% of a core for two, against about 85% now. The next request then met a slice
under way and a crowded machine. A log of every step over 3 ms gave the last row: most came from the work on one page.

The price is that a long query beside steady traffic gets a tenth of a core. So a fiber now counts as long
only after 100 ms, not 20.

Idle-priority threads would let the kernel do this. They were not tried: a fiber shares its loop's connections
without locks, and a starved thread delays the whole process's safepoints.

## Scans in a flood

In fault seed 2043, scans of 4 MB that usually take about a second passed their 10 s deadline during a flood of mid-sized queries. By the code, they
were starved twice: youngest first serves a stream of smaller queries before any larger one, and 100 ms of wall time, which a crowded machine
inflates, made them long. The youngest and the eldest now alternate, and a fiber is long after 500 ms. The seed then passed; lanes had
changed too, and the changes were not measured apart.

That exposed a hole. The first round of `bench heavy` raised the light p99 eightfold, and on a smaller cluster had light queries refused, while later
rounds were as before. A shape never seen counted as light, so the first heavy queries ran outside their lane. The others became long while they still held
a light place. A new shape is now planned before it is weighed, at a tenth of its estimate. The first round's ratio was then 1.5 (three cores, 2 million edges).

One run in six had stayed busy for 30 s after its heavy queries were abandoned. That did not recur in four runs, one of them before trials were
bounded, so the cause is unproven. Trials could do it: each replayed a query that had once finished for up to 10 s, many times over.
They now stop after a second of work, and when the query's user gives it up.

## What is left

- `TermTable` still grows on the loop. The longest step seen, of 127 ms, was not traced.
- A large sort runs on another thread, which does not rest. It does stop when its query is cancelled.
- With 256 closed-loop clients, the real drug shapes had a p99 of 1.1 s on 32 cores. With 64 clients on four cores it
  is 136 ms. One shape in thirty took 15 ms on one shard, which at that rate is over two of its three cores, so the
  clients probably gathered there. That is arithmetic, not a profile.
