# Messages and round trips in a query

## The problem

A stand-in query makes 6.2 requests to replicas in 3.1 rounds, after one round to the ledger. At its limit, a cluster of
80 processes left a quarter of 32 cores idle, and system calls were 24 to 39% of a gateway. So it looked as if fewer or
fuller messages were the way to more throughput. Five designs were weighed. One paid, and it sends no fewer messages.

## How they were compared

The machine's speed drifted by a third from one minute to the next, which hides a gain of 10%. So each design was switched
on and off every 5 s inside one running cluster, and the medians of the seconds on each side were compared. All runs: the
stand-in at 10 million edges, seed 7, with writes, on seven cores with the driver; one gateway of three loops and five
replica processes unless said.

## A loop for snapshots: kept

A snapshot round ran on the loop of one of its waiters. That loop is busy with queries, so the round took two of its
turns, the next round waited for it, and every other loop waited for both. It even stuck to whichever loop always had
waiters, which is the busiest. Rounds now run on a loop of their own, in gateways of three loops or more.

| | On a waiter's loop | On their own |
|---|---|---|
| p50 and p99 at 4,200 queries/s, ms | 5.2, 23.6 | 4.0, 21.0 |
| Closed loop of 100 clients, queries/s | 5,796 | 5,868 |

I found it by asking where 22 ms of latency could be hiding when no thread was more than two thirds busy.

## Overlapping the snapshot with the first hop: not built

The sound way is to send the first hop at the last known version, and use a reply only if the shard's last commit turns out
the same. Before building it I measured its upper bound, by not waiting for the snapshot at all, which gives stale answers.

| | Waiting | Not waiting |
|---|---|---|
| p50 and p99 at 4,200 queries/s, ms | 3.1, 16.4 | 2.7, 14.6 |
| Closed loop, queries/s | 7,081 | 7,197 |

The real thing would get less than those 0.4 ms, route each first hop twice, and waste requests whenever a shard has just
been written. Where a round trip takes milliseconds, [a variant pays](scale.md#a-head-start-kept).

## One connection to each replica for all loops: lost

With 14 loops and 24 shards, most requests travel alone. In commit bf7c4da, one loop owns each replica's connection, and
the others hand it their requests. One gateway of four loops, 24 replica processes:

| | A connection for each loop | Shared |
|---|---|---|
| Gateway's and replicas' loops at 6,000 queries/s, µs a query | 310, 327 | 345, 310 |
| p50 and p99 there, ms | 3.8, 26.0 | 4.4, 21.8 |
| Closed loop of 130 clients, queries/s | 8,430 | 8,385 |

I had reckoned on 12% less CPU. The two hand-overs cost the gateway twice what the fuller packets saved the replicas. With
seven loops the packets would be fuller still; that was not run.

## Keeping replicas' replies in the gateway: lost

Commit 290d0c0 keeps the reply to any request that comes twice, for as long as no commit touches its footprint. The
hope was that queries with different constants share later hops. With the result cache on and 600,000 drawn queries, the
closed loop gave 6,587 queries/s without it and 6,399 with it. A request is saved only if all its keys are the same, which
mostly means the same query, and the result cache has that already. Keeping rows for each key would hit more often, but a
request still leaves if one of its 15 keys is missing.

## Passing partial results from store to store: not built

A store can pass its rows on only if it gave all of them, since rows that two stores hold must first be counted once. A
count over 250,000 queries showed that 1.12 rounds of a query follow a round with a single request. Each would save one
message, so at most 9% of a query's 12.4, and only if the gateway did not need those rows for the answer, as it mostly does.
Replicas would need the catalog, the key filters and connections to each other.

## Placing triples by object as well: not built

With one shard in a store it changes nothing. With four, at 3 million edges, a query sends 26.1 requests under the baseline
and 17.6 with key filters, against 8.1 and 6.5 with one. Key filters on objects already stop most requests to shards that lack
an object. What remains is probably lists of keys that really do lie in every shard, and a second placement would spread
those just as widely, for twice the data and twice the writes. The practical rule is to use as few shards as fit the machines.

## What else did not show

Reusing buffers and sizing hash tables once (commit 9992687) removes the largest sources of a gateway's 80 KB of
garbage a query. I expected warmer caches. The loops' CPU time did not move (84.6 s against 84.2 s for two gateways side by
side), and only the collector's fell, by about 2% of the whole.
