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
