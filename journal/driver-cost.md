# A cheaper driver, and a larger sample

At 120,000 queries a second on 32 shared cores, the driver may take about 60 µs a query. [It took 85](many-cores.md). All figures here are from a shared machine.

## Sending and checking

A throwaway server replayed 4,000 real answers of 17 KB on average. The driver had one event loop and 570 connections, which is a sixth of the target. These are µs of its CPU a query, kernel included, in two alternating runs of 4 s; the last two columns are one run, under a profiler.

| Queries a second | 5,000 | 10,000 | 15,000 | 20,000 | Closed loop |
|---|---|---|---|---|---|
| Before | 90, 88 | 63, 59 | 56, 48 | 50 | 46, at 22,100 a second |
| **Cells' frames compared, not parsed** | 79, 77 | 56, 56 | 37, 45 | 40 | 34, at 29,400 |
| Also asleep between ticks (31e23429) | 70, 69 | 55, 48 | 44, 44 | | |

- **JSON** was 37% of the loop. The bytes around a cell's value are now parsed once in each answer, and then compared. Equal bytes parse alike, so no check is weaker, and it works for any engine's layout. JSON is now 22%, about 8 µs, of which hashing is a third.
- **Wake-ups.** Sleeping outside the selector reads answers in batches. It saved 9 µs at a low rate, where that does not matter, and nothing at a high one. It doubled the measured median, from 0.3 to 0.7 ms, and was removed.
- I expected histograms and HTTP headers to matter. They are about 2% and 5%.

The kernel is now 46%, about 17 µs: one send, which on loopback also delivers the request and wakes the server, and one receive. With hashing, the floor is about 20 µs, so the driver is within twice that.
It has not been measured at 120,000 a second, or against a server whose answers arrive less bunched than the replay's.

## Drawing queries

A sample of 200,000 is sent 360 times in a headline run, and a large cache holds much of what it reads. The default is now one draw for each 50 edges, from 200,000 to 10 million, and no more than a run at a fixed rate will send.
The first draws are the same as before: checksums of the data, queries and expected answers of all three older workloads were equal before and after.

| At 300 million edges | Before | After | By |
|---|---|---|---|
| Bytes for a draw | 810 | 130 | A query keeps its constants, and is spelled as it is sent, in about 1.5 µs. |
| CPU for a draw, with the compiler's warm-up | 189, 196 µs | 118 µs | A predicate's uses are looked up by the term's domain; an unboxed set; a heap for `LIMIT`. These were not measured apart. |
| CPU for a one-off shape | 573, 491 µs | 346 µs | The same |
| CPU to invent the shapes | 21, 20 s | 14 s | The same |

At 6 billion edges, 600,000 draws took 123 µs and 119 bytes each. So 6 million draws take about 12 minutes of CPU, on all cores, and 0.8 GB. Ten minutes at 120,000 a second also need 2.2 million one-off shapes: as much CPU again, and 2 GB. Both are extrapolated.

## Loading

One thread of `bench load` generates and sends 4.5 million triples a second into a socket that discards them. A cluster on 32 cores took 3.7 million from eight threads, so the generator is not the limit.
The number of loads at once may be: one alone ran at 0.72 million a second, and eight at 1.17 million on three cores. So the default is now one for each two cores, and at least eight. Its gain on 32 cores was not measured.

## The pause of `bench thrash`

The listener that ends a pause also read `/metrics`, which can wait for the paused store. That read now has its own thread. The first three pauses of a run lasted 1.99, 2.01 and 2.00 s by the process's state; the run was then stopped.
