# How a query runs

## The problem

The budget is under a millisecond of CPU for a query that reads 500 index entries in four or five
stores and returns 15 KB. The index work is a tenth of that. The rest would go on messages, thread
hand-overs and making objects, so the design had to avoid those before any tuning.

## What was chosen

**Terms travel as their bytes.** A run numbers them in one array, rows are int columns, and the
response is written from the same bytes. Sending 128-bit hashes would shrink keys, but costs a
further round to fetch text, and a second index in every segment. On the stand-in a query sends 116
keys and gets 265 values back in 3.1 rounds, so a round weighs more than the bytes. Hashes were not
built.

**A query is a continuation on its connection's event loop.** Operators are straight-line code that
waits, and each loop has its own connections, so nothing changes threads. Virtual threads give the
same style with a hand-over at each wait, and on a custom scheduler they can deadlock a loop on a
lock. The price is an internal JDK class, behind `wire.Fiber`. Virtual threads were not measured.

**One operator set, pushed batches.** A fragment is any subplan that one shard provably answers
alone, so filters, OPTIONAL, paths and whole aggregates run in a store with no code of their own.

**Requests are a cache fill.** A remote operator remembers rows by key, and "prefetch" only asks
early. So running independent patterns at once cannot change an answer, and the planner needs no
parallel operator. The stand-in's 5.4 patterns take 7.8 requests in 3.1 rounds.

**Long answers are deduplicated by asking.** A set of rows seen grows with the result. Instead each
page from one store is checked against the stores before it, which namespaces mostly rule out
without a message. A test streams 50,000 overlapping rows within 1 MiB.

Joins always run from the gateway. [Round trips](round-trips.md) has the other designs.

## Where the time went

The first full run gave 17,000 queries/s at 1.45 ms, of which 0.9 ms was in replicas: 115 µs a
request, for about 15 µs of look-ups. My guess was system calls. They were 13% of a replica's loop.
The rest was user code running cold: each of 72 processes wakes with none of its code or data in the
caches, and each compiles that code for itself, which took a fifth of their CPU for minutes.

Closed loop of 512 clients with writes, 32 cores, 30 million edges, 15 s measured after 55 s. These
are single runs, which differ by about 4%. The switches are in commit `79b25cc`.

| Variant | Queries/s | Replica ms | Gateway ms | Kept |
|---|---|---|---|---|
| No huge pages for the JVM, plain look-ups (the host was busy, so this is too low) | 13,631 | 0.96 | 0.54 | |
| Huge pages | 18,627 | 0.76 | 0.45 | yes |
| And look-ups warmed a batch at a time (the base for the rest) | 19,365 | 0.71 | 0.46 | yes |
| All loops prefer the same copy | 21,875 | 0.57 | 0.45 | on one machine |
| Flushes held for up to 0.4 ms | 20,263 | 0.66 | 0.47 | no: within noise, and it adds to every round |
| `SCHED_BATCH` | 19,690 | 0.67 | 0.47 | no: within noise |
| G1 in gateways | 18,174 | 0.77 | 0.47 | no |
| Replicas without the optimising compiler | 11,956 | 1.40 | 0.54 | no |

One loop for each replica, and six rather than eight for each gateway, had already given 18,120
against 16,930 (medians of three, 10 million edges).

Preferring one copy was the largest gain, and is the opposite of balancing. It is right only where
copies share cores, so it applies only to nodes reached by Unix socket. Its risk is that the other
copies are cold when the first dies; one request in 64 goes round all of them to limit that.

## What failed

- I expected dropping the optimising compiler to pay in so many small processes. Mapped reads depend
  on it, and replicas took twice as long.
- Giving up on a copy after three quick refusals failed queries during a shard split. A copy that
  says it is getting ready is now waited for.
- A long answer that reached a later shard after five minutes found its cursor expired. Waiting
  cursors are now kept alive.
