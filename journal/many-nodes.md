# What grows with the square of the nodes

**The problem.** The last run on [about a thousand machines](thousand.md) predates pushed feeds, store tables, sources and the supplied balancer files. A run of that size is dear, so every call between nodes was read for how it grows, and the suspects were counted in simulations of the real classes. The default layout of 1,000 machines has about 900 gateways and 62 store machines; the counts use 852, as that run had.

## What grew

| Traffic | Before | Now | Test |
|---|---|---|---|
| Statuses of sources, once any store has one: calls a second among 1,000 gateways, and as many connections | 999,000 | 10,000 | `StatusBoardTest` |
| A copy spreading through one group of 852: connections; requests to the busiest holder | 302,000; 322,000 | 8,500; 5,700 | `SpreadingTest` |
| The same in a group of 196 | 25,300; 59,300 | 2,500; 4,400 | |
| A bulk load: how often each of a shard's three replicas sends it | 284 | 11, and a gateway up to 6 | `LoadRelayTest` |
| The gateways that a loading gateway calls every 0.4 s, and every 2 s to say that it is loading | 851 | 38 | `LoadNoticesTest`, `RunningLoadsTest` |
| Probes of replicas a second, if one balancer checks each gateway once a second | 61,000 | 7,700 | `SpotCheckTest` |
| The holders of tables that are pushed a commit, with 30 parts | All | Those of its part | `FeedServiceTest` |
| Replays that reach the stores after a first load, at most, a second | 426,000 | None | `OnlyIfCoveredTest` |

- **Loads would have broken the run.** A load of 200 MB is 170 GB to 852 gateways, or about six minutes of three one-core replicas. The load waits two minutes at most. The copies would then lag, and their queries would go to the same replicas. That is arithmetic, and on 48 machines a large load had already raised the p99 for 100 s.
- **Spreading is now slower where packets are free.** With a transfer of 20 s, the last of 852 holders has its copy 68 s after the build, against 44, and 144 s against 48 with a zone down. The simulation charges nothing for a request. The old way's 300,000 TLS handshakes and 1,600 requests a second to the builder's one core are not free: 382 real holders took two minutes.
- **Seating a group** compared every free gateway with every holder, for every seat. That was only 0.3 s of a search at 852, but is gone.

## Copies that wear out together

On 48 machines, all 37 copies were worn after 13 minutes of writes. The first successor took 90 s to build, and up to twenty gateways then took it at once, at about 35 MB a second in and out. That filled their one core, and 1,650 queries were refused. A holder whose old copy still serves now rests between chunks, so that it takes 8 MiB a second for each core. This has not been measured on such machines. Staggering the holders instead would break up the chains, and still fill each core in its turn.

## What did not

| Traffic | How it grows |
|---|---|
| Statistics | Each gateway calls the planners at most every 3 s. Decisions go along a row and a column, 62 peers of 1,000 (`PeerBroadcastTest`). |
| Forwarding | Four holders of each group (`HoldersTest`). |
| Key filters and proofs | Each gateway has its own built, but only after it has wasted a request for every 500 keys. So the work is bounded by the traffic, however many gateways share that. |
| The gateways' feed | Each gateway gets each commit once, from its relay or a member. |
| Placing copies, tables and shards | One planner asks each node every 2 to 8 s. |
| Connections from gateways to replicas | **This is still a product:** 852 by 62, since a write goes straight to its replicas. Each store machine has about as many connections as there are gateways. |

## Options that lost

- **A cache of blocks in each parent,** in place of whole files on its disk. Children with different predicates read different blocks at different times, and each miss would climb the whole tree.
- **One head for every 30 gateways.** Each head would send a load 30 times from one core.
- **Gossip with random peers.** Connections are never closed, so they would still reach every pair.

## More groups

The real search ran on the stand-in's shapes at 6 billion edges, with sizes estimated from the generator's counts and scaled to 34 GB. It chose groups from 120,000 queries, and was judged on 100,000 others. Each cell has seeds 37, 5 and 43.

| Gateways; room for a copy | Queries that need no store, with 16 groups at most | With 63 | Groups |
|---|---|---|---|
| 196 of 16 GB; 11.5 | 99.5, 99.3, 99.4% | 99.6, 99.6, 99.6% | 19 to 24 |
| The same, chosen from only 5,000 queries | 99.2, 99.0, 98.7% | 99.3, 99.1, 99.0% | 19 to 24 |
| 32 of 16 GB | 99.2, 98.8, 99.0% | The same | 12, which is all that 32 can form |
| 196 of 8 GB; 5.3 | 86.4, 85.3, 82.2% | 96.7, 97.0, 96.4% | 62 or 63 |

A search takes up to 2.5 s of CPU time in place of 1. Without the rule that a seventeenth group must cover 0.02% of the queries, it took 6 s, and pruned what it had packed. At 300 million edges the groups are the same 16 as before.

## Tables on 240 machines

The real placer ran on the layout that `cluster init` gives 6 billion edges, with a trace's requests at a rising rate. With 129 replica nodes, one small and hot store got no tables, since larger stores had been asked sooner and had filled its three nodes. Those got 3,340 requests a second, where the mean was 1,264. Such a part now begins on other stores' nodes, and the busiest node gets 2,300.

It is not even yet. A part takes further nodes of its store at a low load, and does not give them up to a busier one. With 149 replica nodes the busiest has 2,070, against a mean of 1,095.
