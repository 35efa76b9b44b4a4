# Writes that wait for each other

*Superseded by [the kept log](kept-log.md), but for its choice of Ratis and of relays.*

**Problem.** With queries answered inside the gateway, a write's 1 to 2 ms of CPU is the next cost, and the ledger's leader was 57% busy at 150 writes a second.

## Where it goes

Thread CPU times and flight recordings of 2082df8, with one gateway, three members and three replica nodes of 24 stores, on four cores of a busy machine. Times are hints.

| Writes a second | 150 | 750 | 2,000 |
|---|---|---|---|
| The leader: share of a core; µs a write | 32%; 2,149 | 44%; 585 | 40%; 197 |
| Its thread switches a second | 3,617 | 4,971 | 3,841 |
| Replicas, µs a write | 2,187 | 1,050 | 575 |

**The leader's load hardly depends on the writes.** A Raft entry crosses about twenty thread switches there and takes about 2 ms, whatever it holds, and the old rule waited for more commands only if the last entry had several.
At 150 a second it rarely had, so nearly every write and every replica's report got an entry. The state machine was 9% of the leader's samples. On replicas, syncs and their writes were 38% and applying 9%.
Everything else is wake-ups and packets. So no code is worth tuning: the same events must carry more writes.

## Who may wait

Waiting costs independent arrivals only latency. But eight clients that each wait for their answer would, at 50 ms a write in place of 10, fall from 800 writes a second to 160.

| Who decides | Outcome |
|---|---|
| Each replica, when it has seen writes overlap (ce75591) | Eight such clients overlap too. Removed in d93c238. |
| Each replica and the leader, by whether waiting has lately paid | Three deciders confound each other, and two groups of clients in opposite phases look like a stream. Not built. |
| **The gateway, by its writes in flight** (d93c238) | Kept. Clients that wait hold that number at its peak, and a Poisson stream stays well below. `PatienceTest` simulates both. A flag on each request tells the replicas and the leader. |

A deferred sync nearly broke durability. A failed sync gives up the batches in it, so a later one that succeeds says nothing about them. A batch now waits for the very sync that takes it.

## What it gains

89dfa10 against d93c238, on a quiet 32-core virtual machine: `--nodes 12`, 24 stores, writes of two or three quads with a fifth read back. Medians of three alternating runs, 5 s each after 20 s of warm-up, in µs a write.
Each of the first two rows is one change, since they work on different threads. The new code also [confirms](rebuild.md#the-last-writes) each write and applies it to two serving copies.

| Writes a second | 750 | 3,000 | 10,000 |
|---|---|---|---|
| Raft threads: entries 25 ms apart | 673 → 217 | 116 → 74 | 97 → 49 |
| Log threads: syncs 20 ms apart | 292 → 284 | 227 → 134 | 268 → 82 |
| Event loops | 1,062 → 948 | 604 → 607 | 679 → 552 |
| Those together | 2,027 → 1,449 | 947 → 815 | 1,044 → 683 |
| With all other threads but compilers | not known | 1,050 → 977 | 1,156 → 870 |
| Thread switches | 41 → 27 | 19 → 14 | 17 → 10 |
| p50, ms | 5 → 48 | 11 → 52 | 13 → 59 |

The gain at 3,000 is inside the old runs' range. At 750 our script lost the time of threads that ended meanwhile.

**"Well under 1 ms" is missed below 10,000 a second.** At 750 each shard sees a write every 25 ms, so there is little to share, and a write still takes about nine messages for each shard.
What we would try next is one journal for all of a node's shards, and committing a small write without staging it. Holding a gateway's messages for a few milliseconds would not help in a cluster, where each gateway has a write every 40 ms.

## Ratis stays

Three members pinned to one core together held 10,000 commits a second of 300 carried bytes each, through three relays, with none failed (`LedgerLoad`, one run on a busy machine; p50 135 ms, p99 349 ms, and the core was full).
So the leader alone needs under half a core, and a Raft of our own would buy little. A first try with 48 clients in a heap of 512 MiB collapsed in the clients' process.

## Rounds and relays

A reader's pace now reaches 4 ms at twelve readers, where it was 1.8, and a relay's is 3 ms. By arithmetic that more than halves a busy gateway's rounds; it was not timed alone.

We expected relays on three of the members to help clusters of 10 to 36 machines, since a round then takes two packets and not six (dbc54b4). On 16 one-core machines **the peak was the same, 7,400 a second, and the median
doubled, from 6.8 to 13 ms**: a round trip there is 2 to 3 ms, and a query waits for the round under way as well as its own. Removed in 200a047.

That also moved the second tier from nine relays to seventeen. Members bear 2,000 rounds a second, so one tier of 62 relays would take a round every 31 ms; a tier costs about 7 ms there, as 14 relays do.
Two tiers are tested for right answers only, and have not run in a large cluster. Letting rounds overlap would save about a fifth of their wait, for more packets.

## A gateway's catalog

Most commits change only a running count, and each rewrote a path of a persistent map. The counts now lie in a chunked array. Decoding and applying a record of three quads, with 480 predicates and 96 shards,
fell from 1.94 to 1.33 µs of thread CPU in a warm loop, of which decoding is 0.43. That is 1.3% of a core at 10,000 writes a second. We had expected ten times as much; in a running gateway the same path with its listeners
took about 19 µs, probably because it runs from cold caches.
