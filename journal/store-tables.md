# Store tables

**The problem.** At 6 billion edges the stores alone [peaked below the user's load](where-the-time-goes.md), and their machines spent more time on packets than in the product. A query needs about eight visits to stores, and sent 29 requests, because 24 stores were cut into 106 shards. A shard cannot be larger, since its merges need memory. In a serving copy's format the same data is a quarter of the size.

**The decision.** Each store also lives as [serving copies on replica nodes](../docs/design/store-tables.md), in as few parts as fit. A part is the existing copy with a range of keys, so building, lending, following and loads are the same code.

## What it gains

The stand-in at 10 million edges, cut into the 113 shards of 6 billion edges, with `copies=off` and 5% writes. Eight processes on an otherwise idle machine of 32 cores, 64 clients, 12 s after 48 s of traffic, three runs each in turn.

| | Shards | Tables |
|---|---|---|
| Requests a query | 23.1, 23.0, 22.5 | 7.0, 7.2, 7.2 |
| Packets a query | 1.9 | 0.8 |
| CPU ms a query | 1.51, 1.68, 1.67 | 1.19, 1.27, 1.12 |
| Queries a second | 5,979, 5,498, 5,499 | 6,976, 6,519, 7,252 |

CPU time falls much less than requests do. Among eight processes, the requests of one round already share packets, and a packet is cheap. The runs with tables also had the fault with mirrors that is described below.

## The user's size, simulated

A simulator replayed the baseline plans' requests on 64 gateways and 163 replica nodes of two cores, with a round trip of 2 ms, 0.6 ms of CPU for a request and its reply, and 2% of each core lost in stalls of 18 ms. It gives the shards a p50 of 31 ms at 4,000 queries a second, where the real machines had 32 to 37. Its tail is too kind: 98 ms against 185 to 252. Parts have up to six shards, which is what 70% of 3.2 GB holds.

| At 15,000 queries a second | p50, ms | p99, ms | The busiest core of a store |
|---|---|---|---|
| 113 shards | 92 | 320 | 98% |
| 30 parts, three holders each | 31 | 385 | 106% |
| With the store's own nodes, by load | 22 | 65 | 61% |
| With other stores' nodes too | 22 | 63 | 30% |
| And a hedge after 6 ms: **as built** | 22 | 71 | 33% |
| The same, with each loop keeping to one holder | 22 | 64 | 48% |
| The same, in 39 parts | 23 | 79 | 34% |
| The same, with 100 gateways and 127 replica nodes | 21 | 57 | 33% |

Each is one run of two seconds, and a p99 varies by about 5 ms. So the simulator says that **the rate is within reach, and a p99 of 40 ms is not.** The slowest queries make eleven rounds, which with the snapshot and the client take over 40 ms of this network however idle it is. Only fewer rounds would help. The baseline sends 10.3 requests a query to 30 parts, and 13.0 to 39, so the memory for tables matters.

The early hedge gains nothing here, where no machine is slow for long. It is kept for hosts that take 40% of a machine, as real ones did, and was not measured on those.

## Heavy queries

The heavy workload at 5 million edges, with four shards for each store, sent about a third of the requests with tables. Its CPU time was no lower: 185, 231 and 186 ms a query, against 161, 235 and 159 from the shards. The machine was very busy, and tables were still being built in two of those runs, so that shows neither a gain nor a loss. A heavy query's cost is its terms, and not its packets. So a store of one shard gets tables only if it needs more nodes.

## The scenarios

`hostile` at 2 million edges, with `copies=off` and 300 queries a second. Its 20 processes shared five cores of a machine whose load average was about 90. Three stores had several shards, and tables.

| Scenario | Targets met | Missed |
|---|---|---|
| `contention` | 3 of 3 | |
| `staleness` | 5 of 6 | Some second's p99 passed 40 ms until 21 s after the load. From 5 s on, the p99 was 35. |
| `thrash` | 13 of 14 | Some second's p99 passed 40 ms until 13 s after the last pause. An earlier run missed that too. |

No pause, load or slowness changed a placement. **With `--table-memory 0`, `thrash` met all 14,** some minutes later and perhaps on a quieter machine. Its p99 in the pauses was 26 ms against 101, and queries left the slow store after 3 s against 27. So tables probably delay the turn to a mirror. The likely cause is that a request tries three holders in turn, where a shard of that cluster has one replica before its mirror. That was not traced, nor was the miss of `staleness`.

## Options that lost

- **A plan made for the parts.** Where one part is a whole store, joins of different subjects could run there. Such a fragment means nothing to a shard, so a lost holder would cost a long answer its rows. The stand-in needs 3.6 rounds with 24 shards and with 113, so it would gain none. Heavy queries would gain.
- **Following the replicas' own deliveries.** A node gets those only for its own shards, and a part has others too. The ledger's feed has them all, and the copy already follows it.
- **The feed as gateways get it.** It holds a commit back for up to 750 ms, to ride with the answer to a snapshot, and a holder takes no snapshots. The first request after each write would have waited for a round of the ledger. A busy holder now asks for each commit to be pushed at once. A miss still takes a snapshot after 2 ms. Quiet holders are pushed nothing more, since the relays also serve every gateway.
- **The gateway sends the commits with its request.** Each of 128 loops would send each holder the same commits.
- **Saving the tables.** It would compete with the log's syncs, confuse the count of a disk's room, and leave a `--no-copy` store's data in one more place. A peer lends them from memory.
- **Only a store's own nodes.** A small, popular store has one shard and so three nodes. The simulator's busiest core was then 61% to 67% busy, against 30% with other stores' nodes. So a store that may be copied gets those, once its own are too few.

## Wrong guesses

- **A lagging copy would do for `--no-copy` stores.** The feed has no quads for them, so each write made the copy lag, and a version that was published meanwhile stayed uncovered for good. A part is of one store, so it is exact again after each late commit, and now publishes that.
- **Waiting 400 ms for silent holders costs nothing,** since the shards are on the same nodes. A mirror is not. Its store's pause would have cost each query those 400 ms, and its slowness would never have moved one.
- **Then any faster mirror should stand in.** A gateway that is itself a mirror answers itself at once, so every holder looked slow. A tenth of all fragments went to shards, and their runs counted as disturbed.
- **Giving holders to one part after another.** The first part of a large store took twelve of its eighteen nodes, and left the other two parts three each.
- **Load means that more nodes help.** On five shared cores, time in a queue counted as load, and each added holder raised it. Other stores' nodes are no longer added on one machine.
- **Tables may answer any past version that they still have.** Shards keep a version only while it is read there, so a client that paged through one would have lost it sooner.
