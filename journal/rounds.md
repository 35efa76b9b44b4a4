# Which nodes a round asks

**Decided:** the replicas for all requests that leave together are chosen together, so that they go to as few nodes as will do. Where nodes hold many shards,
up to four neighbouring shards of a store share their nodes.

## The problem

On a one-core machine a packet costs 0.15 ms at each end, far more than the look-ups in it. With `copies=off`, replicas beside 13 gateways peaked at 2,500 queries a second
where cells had 3,300 ([layouts](layouts.md)). And at 6 billion edges a query sent 33 requests. Messages to one node in one turn of a loop already shared a packet, and a call to the
node itself already took no socket. But each request chose its replica alone, by a rotation that did not even prefer its own process.

## Counted on traces

One process logged the shards of each round: the stand-in, seed 7, 2 million edges, no copies. A script placed them as `cluster init` would, and counted other nodes asked in a round.
With one shard a store, a round had 2.0 shards.

| Packets sent in a round | 13 nodes | 41 nodes |
|---|---|---|
| By rotation | 1.79 | 1.90 |
| Its own node first | 1.53 | 1.83 |
| **And then the node that can take the most** | **1.28** | **1.81** |
| Cells of two and of seven nodes, as 89dfa10 had there | 1.45 | 1.80 |

Choosing one request at a time, among nodes already asked, was rejected on paper: two shards share a node 58% of the time, but the first choice is that node in only a third of those.
So requests now wait in their run until it needs a reply.

**On 41 nodes cells saved no packets either**, so packets do not explain 3,900 against 6,000. There the busiest node has 2.4 times the mean of the requests, since a busy
store has only three nodes, and the cells had been given more by `rebalance`. That is arithmetic, and the default layout still needs that command.

## On 13 processes

Each was a gateway with replicas, over loopback TCP on two crowded cores, with 5% writes. The choice was switched in the running cluster, and one gateway was asked for 8 to 10 s.
`hindsight_work_packets_total` counts the turns of a loop in which requests left for a node.

| Packets, of requests, for a query | By rotation | Chosen together |
|---|---|---|
| One client | 5.7 of 7.3; 5.8 of 7.4 | 4.8 of 7.1; 4.7 of 6.8 |
| 16 clients | 3.3 of 6.8 | 2.3 of 6.8 |

Under load a node that another query has just asked costs nothing either, hence the larger gain. With one client it is less than the script's. That build also passed over nodes that were typically 2 ms slower,
which on crowded cores is noise; now only a longer *quickest* round trip counts, as to a far zone. The peak on real machines was not measured.

## Many shards a store

To match 6 billion edges on 4 GB machines, the same data was cut into 113 shards by the stores' sizes, with key filters held to 80 KB. That gave 30.8 requests in 3.75 rounds, against the 33 of the real run.
A round asks only 2.0 stores, but 7.6 shards: a batch of subjects, or an object, goes to nearly all of a store's. Placement put those on different nodes on purpose.

| Neighbours that share nodes | 25 nodes of 13 shards: packets a query | The busiest node's requests, over the mean | 174 nodes of two: packets | The busiest |
|---|---|---|---|---|
| None, by rotation | 22.7 | 1.3 | 27.9 | 2.3 |
| None, choosing together | 14.1 | 1.3 | 27.1 | 2.3 |
| Two | 11.9 | 1.5 | 17.0 | 3.4 |
| **Four** | **9.5** | 1.6 | | |
| All that fit | 6.0 | 2.0 | | |

Four is the compromise, and only where a node still gets three such runs. The replicas run as many fragments as before; only their packets are fewer.

On 25 real processes with that placement, one gateway sent 7.3 packets for 34 requests under 12 clients, against 12.3 by rotation. With one client, while trials doubled the requests, it was 0.43 packets a request against 0.68,
which would be 13 a query. Probes, hedges and further pages are in those counts and not in the script's.

**Missed:** machines that hold two shards each. No placement gets under 17 there, and pairs would overload the busiest nodes, which were the limit in the real run. So they are placed as before.
Under 12 needs data laid out by predicate and not by store, which was not built.
