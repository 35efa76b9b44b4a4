# Running queries in batches

## The problem

A gateway took 0.18 to 0.21 ms for a stand-in query, with a flat profile. Two equal gateways, side by side, showed that much of that is not the query's work.
One got 3,200 queries a second at random times, as a loop does at 70,000 on 32 cores, and its loop slept 1,650 times a second. The other always had 48 waiting.

| µs a query on the loop | At random times | Always busy |
|---|---:|---:|
| `epoll`, and going to sleep | 12 | 2 |
| Sending, with waking the client | 26 | 17 |
| Netty, reading and rounds | 18 | 11 |
| Routing, parsing, plans and the reply | 31 | 24 |
| One-off shapes | 16 | 13 |
| The run and its results | 81 | 65 |
| In all, with writes | 203 | 143 |

Every row is dearer after a sleep, since the core has then lost its caches.

All figures are from four cores of a shared Zen 5 virtual machine: 30 million edges, writes at 2%, a gateway of one loop with ZGC and full inlining. One build varied by 10% from minute to minute, so only figures that were taken together compare.

## What each change gains

One process changed its settings every 0.65 s, eight times round, at 3,200 queries a second. These are the medians.

| Time between rounds | The loop rests | Gateway, µs | Its wake-ups a query | Ledger's node, µs | Driver, µs |
|---|---|---:|---:|---:|---:|
| 0.5 ms, as before on one loop | | 216 | 0.64 | 35 | 82 |
| 1.15 ms, as before on eleven | | 207 | 0.54 | 29 | 82 |
| 2 ms | Yes | 191 | 0.33 | 27 | 72 |
| 4 ms | | 195 | 0.40 | 22 | 74 |
| **4 ms** | **Yes** | **184** | **0.19** | **21** | **71** |
| 8 ms | Yes | 176 | 0.13 | 20 | 73 |

- **Patient rounds.** A query waits for the next round of the ledger anyway, so the rounds' pace is the size of a batch. It now rises with a loop's rate, to 4 ms. That adds about 1.5 ms to the median. Another 4 ms would buy only 4%.
- **Resting.** After a batch a loop does not watch its sockets until just before the next round leaves, since a request that it read sooner would only wait. It stays alert for 20 ms after any call that it serves, or makes to other nodes than the ledger's. So a gateway that forwards, asks stores, or shares its process with other roles gets only the longer pace.
- **Answers leave together,** at the end of the loop's turn. Sending went from 31 to 28 µs, beside the old build.

A closed loop of 256 clients cannot pass 64,000 queries a second at a pace of 4 ms. So a gateway tries the other pace for one tenth of a second in sixteen, and is patient only while that costs under 6% of its rate.
Telling such clients by their connections does not work: a pool may use all of its own in turn.

## Smaller changes

Each ran beside a gateway without it, at the same time. The figures are their rows of one profile.

| Change | Workload | µs a query |
|---|---|---|
| A predicate's table is found in an array of longs, not a map of boxes | Stand-in | 3.6 to 0.2 |
| A constant is sought in the base before the added terms, and terms of up to four bytes, such as counts, are remembered | Stand-in | 6.5 to 4.3 |
| A chunk's objects are touched together, and its marks grow with its changes | Stand-in | None seen: 24 to 25 |
| Twelve rows or more are checked against a constant's own list, hashed; and any keys of one chunk are looked up by that chunk's loops | Drug data | Look-ups 70 to 48; in all 318 to 294 |

Not measured apart: a one-off shape builds each proof of namespaces once, and keeps a greedy order that promises under 600 µs, not 100; and the search for a numbered term begins in the directory.

## All together

Two gateways of three loops each got 4,500 queries a second, one with these changes taken out but for the dictionary's. Their loops and side loops took 218, 217 and 222 µs without, and 206, 208 and 204 with: **about 6% less**.
The four cores were then full, so the old gateway's loops, which waited for a core, ran batches too. Patience gains most on a machine with cores to spare.

That copy had been built anew after many writes, whose IRIs lie between the numbered ones and cut the dictionary into 7,000 pieces. Reading and finding terms took about 35 µs, against 15 before. That is not mended.

Whole clusters of three nodes, in a closed loop with writes at 5%, took 0.279 and 0.221 ms a query on `hostile`, at 88fff6bd and with these changes and [the tick's](tick-by-load.md); on `hubs` 0.389 and 0.291.
Each is one run, and includes the other changes of that day. The older build also refused 15% and 45% of its queries, whose cost is in its figures, so the ratios of 0.79 and 0.75 flatter.

## What gained nothing

| Tried | µs a query, without and with |
|---|---|
| Generational Shenandoah. ZGC's heap is shared memory, and gets no huge pages here. | 248 to 258; 243 to 262 |
| A core of its own for each loop | 248 to 258; 248 to 251 |
| Full object headers, with no unrolling, strip mining or splitting of loops | 143; 148 |
| `MaxInlineLevel` 30 for 9, on the drug data. At 9 a check of `MemorySegment` stays a call. | 318; 318 |

A query allocates 44 KB, and no place has over 3. By the cost of the largest places, all of it is about 10 µs, so nothing was pooled. Operators are already built once for a plan, and a query writes no audit line.

**A wrong turn.** Profiling every 250 µs raised a query's cost from 172 to 300 µs, since an interrupt is so dear in this virtual machine. That is what pointed at wake-ups. The profiles here are at 2 ms.

## The roofline

A busy loop takes 143 µs here, against the prototype's 55 on another day and the floor's 27.

| µs a query | Now | Least | What the rest is |
|---|---:|---:|---|
| The kernel's send, and `epoll` | 19 | 17 | |
| Look-ups, scans and constants | 29 | 8 | Some 15 cold lines of descriptors for a table, and a dozen short loops for a batch |
| Operators, looking ahead, terms and JSON | 36 | 4 | Mostly instructions and mispredicted branches |
| Netty, routing, parsing, plans and the reply | 34 | in the first row | No method has over 2 |
| One-off shapes | 13 | 0 | 420 each: Jena and translating 38%, planning 27%, building 20%, the outline 15% |
| Writes at 2%, and the rest | 12 | | |

So **0.15 ms over all roles is not reached**: the gateway alone takes that once it no longer sleeps.
