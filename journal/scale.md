# From one machine to many

*Superseded for relays by [the pushed feed](pushed-feed.md), and for the default layout by [layouts](layouts.md).*

[Scale runs](scale-runs.md) has the figures and the machines. The first runs (a2df657), with no cells and 300 million edges, gave a goodput of 800 queries a second on
48 machines. On 118 they peaked at 9,860 with no goodput, and cutting off a zone failed 0.6% of queries.

## Relays

**Problem.** Each busy gateway ran its own snapshot rounds to a majority and got every commit record from each member that
it asked. Members bounded that by pacing, so a query's wait grew with the number of gateways. This is arithmetic,
not something seen on real machines.

`LedgerLoad`, with 112 clients in one process, 30,000 snapshots and 1,500 commits a second, for 20 s after 50 s of warm-up.
The 32 cores were crowded by other work, so only the members' CPU says much.

| Reads | Members' cores | Relays' cores | Snapshot p50 / p99, ms | Failed | Stale | Load average |
|---|---|---|---|---|---|---|
| Direct | 2.31 | | 8.7 / 30 | 0 | 0 | 37 |
| Direct | 1.78 | | 15 / 164 | 0 | 0 | 104 |
| 7 relays, paced with everyone else | 1.76 | 1.36 | 13 / 108 | 0 | 0 | 56 |
| 7 relays, paced apart | 1.29 | 1.26 | 14 / 96 | 1,566 | 0 | 126 |

The third row was slower than direct reads, and reading the code showed a loop. A gateway that has waited 30 ms for relays goes to
the members. They counted it as one more reader and slowed the relays too, which sent more gateways to them. Relays are now
counted apart. The last row's failures, which include the warm-up, were not traced. **That relays lower latency has not been
shown**; both ways remain, under `--relays`.

On real machines, 57 gateways ran with three relays only, so there is no pair to compare. The median query took 14 ms there, against 12 ms
with 18 gateways and no relay. The members were still half busy at 2,500 queries a second, far more than three readers explain. Either gateways often
fall back to them, since 15 ms is little on that network, or replicas' look-ups are the load. A count of direct rounds would tell.

A relay is a role of its own rather than a gateway's second job, because its delay is that of 16 gateways' queries.

## Loads failed on one-core replicas

The first load of 300 million edges, in 288 requests, failed after 160 s with "no reply in time" from live replicas. A voter
prepares a load's dictionaries before it answers, for up to 20 s, and the gateway waited 10 s. On 32 cores that never took
so long. On one core, shared with merges and other loads, a profile had 75% of the time there. The gateway now waits for as long
as the load's patience lasts, and that is 60 s. The next load, in 72 requests, went through; the first form was not repeated.

## ZGC left no memory for data

A deployed node had no soft heap limit. Replicas held 1.85 GB of heap on a 4 GB machine, with 0.5 GB available. With
a soft limit of half the heap, the fullest had 1.0 GB available.

## A merge's swap stopped a shard

After the load, 15% of queries failed on the largest store for minutes. A thread dump showed its timeline's lock held. A merge links its output
outside the lock, then links under it whatever came meanwhile, which is normally a few small deltas. On one core the first part took so long
that a whole load could arrive; that this is what happened is our reading of the code. The swap now goes round again until no segment has come. The next cluster
answered normally, but it also had that store in four shards. The swap has since been rewritten to link nothing of a load under the lock.

## Smaller things

- `cluster status` called all 118 nodes unreachable from one slow machine, twelve times running, while two others saw them. We put that down to 118 cold TLS
  handshakes in 1.5 s, and the wait now grows with the nodes. It was checked from another machine only.
- `rebalance` copied one shard at a time. It now starts all copies first.
- Ten machines got the serial collector with huge pages, to compare. Their CPU did not stand out from the others', within the spread between processors.
  An eleventh, with the largest shard, grew to 3.5 GB and stalled in paging. ZGC stays.
- A gateway's Java threads took 1.7 ms a query at the peak on both clusters, nearly four times what they take on the 32-core machine. TLS, a fifth still
  in the compiler, and small packets are the visible differences. Holding flushes and native TLS were not tried here.
- Several runs were lost because a driver needs up to a minute to prepare at 300 million edges, and stops if it misses `--start-at`. That left
  the 48 machines with one driver of three, so their true peak is not known.
- At 5,000 queries a second, some seconds had a p99 of 200 to 700 ms with no fault. The cause was not found.

## Where the packets go

**Problem.** On the real machines the tunnel and the kernel took over half of each core, so packets seemed to be the cost to cut.

It was first counted on one machine: 20 processes over loopback with TLS (3 gateways, 3 members, a relay, a planner,
12 replicas), 3 million edges, 750 queries a second, writes at 5%. Counts are the sockets' own, both ways, over 10 s. The processes ran at idle
priority on a full machine, and that bunches messages too: **the two rows with no gap differ by 7%, and their latencies mean little.** There is no 3 ms round trip
here either. A query made 6.6 requests to replicas, in 3.2 rounds.

| Layout | Least gap between flushes | Clients | Gateways to replicas | To the relay | Relay to members | Among members | Replicas to members | All | p50, ms |
|---|---|---|---|---|---|---|---|---|---|
| 3 cells | none | 3.5 | 9.4 | 1.5 | 3.0 | 0.8 | 0.4 | 18.8 | 12 |
| 3 cells | none, again | 3.7 | 8.6 | 1.3 | 2.5 | 0.8 | 0.4 | 17.6 | 22 |
| 3 cells | 1 ms | 3.5 | 8.5 | 1.3 | 2.5 | 0.8 | 0.4 | 17.2 | 17 |
| 3 cells | 2 ms | 3.7 | 7.3 | 0.9 | 1.7 | 0.7 | 0.4 | 15.0 | 28 |
| 3 cells, no writes | none | 3.5 | 7.3 | 1.0 | 2.0 | 0.1 | 0.2 | 14.1 | 29 |
| Spread | none | 3.6 | | | | | | 20.2 | 16 |
| Spread | none, again | 3.4 | | | | | | 20.7 | 7 |
| Spread | 1 ms | 3.4 | | | | | | 19.6 | 13 |
| Spread | 2 ms | 3.7 | | | | | | 17.3 | 25 |

Spread over so few nodes, shards also sit on gateways, members and the relay, so the kinds cannot be told apart by socket. Bare acknowledgements
are about 1.3 of the clients' packets, and 0.7 of the replicas'. Statistics and the guard take 0.05.

**Held flushes lost** (5da0d02). We expected them to halve the packets. A gateway at 250 queries a second has only a few in flight, so there is
little to share: 1 ms saved 4 to 5%, and 2 ms saved 15 to 18%. Each of a query's ten or so hops can wait out the gap, against a budget of 40 ms that the real machines already used up.

**Cells** put all the data on a few nodes, so that the requests of one round share packets. With four replica nodes a gateway, they saved about a tenth against a spread
layout that already had four shards a node. With a node for each copy nothing is shared, which by arithmetic is 13.2 packets for the 6.6 requests; in cells it was 7.3.
Rounds set the floor, at 6.4. The price is that each write goes to every cell: at 16 cells we estimate 2.4 packets a query, and each cell must load and merge all
the data. So they are an option, not the default. Putting the busiest stores on every gateway was dropped on the same arithmetic: 140 copies would cost 10 packets a query in writes.

### Cells on real machines

Two clusters of 41 machines ran side by side on 50fa735, with 30 million edges: 18 gateways, 17 replica nodes, 3 members, 2 relays and a planner. One run of 20 s each, after a minute or more of traffic.

| | Spread | 3 cells |
|---|---|---|
| Peak, queries a second | 7,590 | 7,880 |
| p50 and p99 at 2,000 a second, ms | 13.9, 42.0 | 12.1, 33.3 |
| A gateway's data packets to other nodes for each query, at the peak | 5.0 | 4.7 |
| The same at 2,000 a second | 7.3 | 6.9 |

**Cells saved far fewer packets than we guessed**, since 17 nodes already hold four shards each. The better p99 may only come from keeping shards off the members and relays.
Their use is that every busy shard has a copy in each cell.

In cells at 2,000 a second, each query had these data packets, and bare acknowledgements, from each sender:

| Gateway to client | Gateway to replicas | Replicas to gateway | Gateway and relay | Relay and members | Among members | Replicas and members | Guard and statistics |
|---|---|---|---|---|---|---|---|
| 1.2, 0.0 | 5.9, 1.0 | 5.7, 0.3 | 2.0, 0.1 | 2.7, 0.0 | 0.5, 0.1 | 0.2, 0.1 | 0.05, 0.05 |

**We had counted the wrong packets.** The sockets of a gateway sent 8 for each query at the peak, but its machine sent 41 TCP segments, and a replica's 24 against 4.5. The tunnel seems to cut
what it carries into small segments again, so bytes may matter as much as messages. Smaller keys and replies were not tried.

### On 211 machines

A query cost 6.7 ms of machine time at the peak, against 3.9 on 41. The data was ten times larger, each write went to 12 copies or more instead of 3, and a cell had 8 replica nodes instead of 6;
we did not separate these. Java's share of a gateway's busy time fell from 40% to 32%. The members were two thirds busy at only 3,000 queries a second: six relays each run rounds
back to back, and the pace of 150 µs for each reader was chosen on one machine. A slower pace is the first thing that we would try.

Before `rebalance`, the node with the busiest store was full, the median replica had 53%, and the peak was 17,700. With three more copies in each cell it was 23,500. The processes were
also four minutes warmer.

## The kernel killed replicas during a load

Loading 300 million edges onto 4 GB machines with four shards each, 26 of 96 replicas were killed for lack of memory, with 1 GB of heap and 2.8 GB beside it. The heap limit was half of the machine,
and the segments' budget the other half. We halved that budget (c469924) and split two more stores, and **24 were killed again**, at the same size. By the code, the rest is every shard linking and merging at once, with tables
outside any budget, and merged segments that stay for a minute. The loads that lost a majority failed as not applied, the replicas recovered once they were started again, and no answer was wrong afterwards.
With [merges bounded](prepared-loads.md) (48dd9d5), the same load on the same layout killed none. Its five drivers started up to a minute apart that time, which eased it somewhat.

## Commit records through relays

**Problem.** The leader's machine was 84% busy at 490 writes a second, and the goal needs 3,000. Each gateway sends so few that every record travels alone.

`LedgerLoad` with 112 clients, 7 relays, 3,000 commits and 2,000 snapshots a second, 15 s after 30 s, at idle priority, one run each:

| Records go | Packets a second at the busiest member's port | Members' cores | Relays' cores | Commit p50, ms |
|---|---|---|---|---|
| Straight to the leader | 8,691 | 1.12 | 0.59 | 8.4 |
| Through relays, every 8 ms | 5,777 | 0.95 | 0.83 | 12.7 |

The other members had 2,200 to 4,000, for reads and Raft. The second way stays, because relays can be added and leaders cannot. The first is still what a cluster without relays does.

On 211 machines the leader was still 97% busy at 1,200 writes a second, and there is no run without this to compare. **It may have made one thing worse.** When the leader was paused at 500 writes a second,
the members' cores filled and elections recurred for over 20 s; on 118 machines at half that rate, before this change, the same pause failed no query. Every waiting record was offered to member after member,
by both its gateway and its relay. [That has since been redesigned](ledger-under-load.md).

## Why an idle cluster takes 15 ms

24 machines with 20 million edges: 10 gateways, 3 members, a relay, a planner and 3 cells of 3. A bare TCP round trip took 1.3 to 1.9 ms at the median,
the same for 16 KB, and 6 to 9 ms for a megabyte. We suspected BBR's pacing, and CUBIC was no different. So the median is just seven or eight trips: the client's,
two or three for the snapshot, and 3.2 to replicas.

At 150 queries a second a gateway's machine was 36 to 73% busy, and its loop 13 to 24%. It handled 17 packets a query, both ways. At its peak of 490 a second that was
about 10, and the host stole 12 to 21% of the core. The loop's profile was flat, but for system calls at a fifth. On 240 machines, with nine nodes in a cell and 12 cells,
a gateway peaked at 225 a second with 22 packets a query: a quarter of its core was the loop, a fifth stolen, and 40% the tunnel and the kernel.

### A head start: kept

[On one machine](round-trips.md) overlapping the snapshot was worth 0.4 ms, and was not built. There we had thought of overlapping only the first hop. Running the whole query
on the last catalog is simpler, since the result cache can already prove that no commit touched an answer. It was switched on and off every 30 s in one cluster; 20 s each:

| Queries a second | p50 and p99 without, ms | With |
|---|---|---|
| 300 | 15.1, 35.6 | 11.4, 32.4 |
| 1,500 | 16.2, 56.8; 16.3, 57.6 | 12.5, 61.4; 11.7, 45.1 |
| 2,500 | 18.6, 82.4 | 13.2, 80.9 |

**It takes 4 to 5 ms off the median, and too little off the p99 to be sure of.** 0.7% of head starts were dropped, and 1.5% on 240 machines. Under the cold first load of
6 billion edges it was 22%, probably by the limit of 500 ms.

### The tail: not solved

A light shape's p99 was 17 ms at 300 a second and 45 at 1,500, on machines under half busy. Loops waited for the core about as long as they ran. We changed the
threads' scheduling from outside, at 1,500 a second, one run each:

| | p99 without a head start, ms | With |
|---|---|---|
| As they are | 59 | 53 |
| A 0.1 ms slice for the loop | 50 | 50 |
| Compilers at nice 19 | 63 | 51 |
| Compilers and ZGC's workers at nice 19 | 49 | 41 |

So the collector sharing the one core is probably part of it. A starved collector stalls allocation just when a node is full, and none of these reached 40 ms, so none was built in.

**Gateways inside replica nodes were not built.** 300 million edges need at least three nodes, so at most a third of the hops would be local, and 80 such cells would each apply every write.

## Six billion edges

A 4 GB replica was thought to hold 45 million edges. Nobody had tried more since merges were bounded. 600 million on 24 machines, 128 million a replica, loaded in 700 s at 90b5e0e with none killed, but
the fullest kept only 275 MB, and 0.9 GB of each was garbage. A node with only replicas now starts from a soft limit of 192 MiB. After a restart on that, the cluster peaked at 1,430 queries a second, with a p99 of 48 ms at 300.

Then the real thing, on 240 machines at 326d65c, found what the small one had not:

- **The first load was refused.** A gateway confirms a blank ledger with every shard, and had 3 s for 174 cold TLS handshakes. The time now grows with the machines.
  `bench load` also kept that failure to itself until its other loads had ended.
- **The last 9 of 22 minutes were mostly linking.** Each load read all of a shard's unmerged dictionaries, and a profile had over half of that in comparisons. Waiting loads now share one pass, and a
  tournament replaces the heap. What each saves was not measured.
- **Three replicas were killed**, the two that we looked at with 3.4 GB outside the heap. By the code, a merged shard had been copied into spare memory, which is never given back, and the next shard's tables came on top.
  Two of the three also held mirrors, which we had not counted: up to 260 million edges. Spare memory now leaves 3 GiB, a load's segments take none, and loads wait while tables are over half the budget.

With those changes three replicas each took 214 million triples in 24 shards, in 549 s. None was killed, and they peaked at 3.2 to 3.5 GB, so the margin is thin. Their largest shard was 42 million, against about 65 million above.
**The 6 billion were not loaded again.** Memory that no table accounts for stays after merges, and we suspect the C library's small blocks.

We had guessed that paging would limit queries. It was the number of shards: 33 requests for each run, against 9 with 29 shards. And one busy store had only its three nodes.

## 984 machines

Adding the machines took a quarter of an hour, so the cluster ran for under seven minutes, once. It did not work, for one reason: everyone can turn to the five one-core members.
At the start 950 nodes shook hands with them at once, and the members took a minute to find each other. A member had 3,900 open connections, four for each node, which suggests that
callers gave up after 5 s of silence and dialled again. Under the first queries the ledger lost its leader, for up to 51 s at a time, while the median machine was a third busy.
A slow relay was a reason to go round it. [That has been changed](ledger-under-load.md#members-serve-relays-not-nodes); a handshake is still given up after 5 s.

## 48, 120 and 240 machines

The peak is now proportional to the machines, where 211 had been far less efficient than 41 with a tenth of the data. The tail is no better than it was, and at low rates worse; no two commits
ran on the same machines, so we cannot say why. The members are 60% busy even at 3,000 queries a second, as before.

Pausing the leader at 750 writes a second no longer unsettles the ledger for long, but it had three leaders in 3 s, and writes stalled until the old one came back. We did not find what they waited for. Queries were refused meanwhile,
probably because drivers' connections and gateways' lanes filled with writes. Two steps of that series were lost, again because a driver that is late skips its step.

## 120 machines, and a crowd

One cluster ran for 30 minutes on 0f2222e. It peaked at 19,100 against 13,000, and loaded in a third of the time, which no change of ours explains: we take much of it to be better machines.
(c469924 had likewise had lower tails on 211 machines than later code on 240: 36 ms at 3,000 a second, and 166 at 15,000.)

**We had hoped that keeping nodes away would unload the leader. It did not:** 57% or 71% at 150 writes a second, by the machine that led, and 70% at 300, with 11 connections. Java had under 30% of its core, and its machine handled 13,000 to 18,000 TCP segments a second. At the peak, with 950 writes a second, it was only 55% busy,
perhaps because busy relays ask less often. So its load seems to be the steady beat of Raft entries and rounds, which we did not take apart. What did change is that eight times the nodes add four points.

The crowd that stood for those nodes stalled for a minute, twice, while the members had room and the real cluster was well. Its machine was half idle, with much time in the kernel. We suspected heaps growing under ZGC
with 860 loops in two processes, and a third run with a heap touched beforehand started in 19 s and rode out the leader's pause. That is one run, with two things changed. A slow relay gets up to three times the requests, which may have prolonged the stalls.

## Rebalancing from history

The statistics log keeps a shape's work and the set of stores that it has ever asked, which cannot say which shard is busy. `rebalance --history`
therefore uses the replicas' own counts of runs since they started.
