# Which roles share a machine

## The problem

Cells gave each gateway a near replica of every shard, because a query made seven requests. With a serving copy it makes none,
and a machine that holds only replicas is nearly idle. `cluster init` needed a new default, and the only way to choose was on real machines.

They had one core and 4 GB unless it says otherwise. Their network runs through a tunnel on that same core, where a packet costs about 0.15 ms,
and the host took 5 to 19% of it. The workload is the stand-in, seed 7, with TLS and 5% writes. Each row is one run, and the code changed between rows, so only
large differences mean anything. No answer was wrong.

## 16 machines, 20 million edges

| Layout | Peak, queries/s | p50 and p99 in ms, at a rate |
|---|---|---|
| 89dfa10: 6 gateways, cells, 3 members | 3,300 | 11 and 35 at 900; 13 and 55 at 1,200 |
| 9be46bd: 11 gateways with replicas, 5 members of their own | 4,900, and 7,500 with no writes | |
| 13 gateways, 3 members, G1 and BoringSSL | 7,100 to 7,950 | 6.8 and 35 at 2,000; 11.5 and 79 at 4,000 |
| That, with a relay on each member | 7,400 | 13 and about 40 at 3,000 |
| Direct rounds, paced at 4 ms, and patient writes | 7,300 to 7,500 | 8.3 and 27 at 2,000; 9.5 and 43 at 3,000 |

- **Gateways go everywhere else.** A replica that only takes small writes is light beside a gateway, and a machine of its own costs a sixteenth of the cluster.
- **Members keep their machines from 10 hosts up.** Every query waits for a majority of them, so a member that queues behind a gateway's work delays all. A shared layout was not tried again.
- **Three members below 24 hosts.** Two more would take 15% of the gateways, and each round asks three and not two.
- **Relays on the members lost.** I expected that two packets a round in place of six would raise the peak. It did not move, and the extra hop doubled the median. They were removed.

I also guessed that the operators would be the limit. They are 40% of a gateway's process, but the process is only about half of the core: the rest is packets and wake-ups.

## 48 machines, 300 million edges

The copy of everything is 3.7 GB, so gateways form groups, and memory decides how many queries need a forward or a store.

| | Replicas beside 41 gateways | Nine store machines and 32 gateways (d9593e1) |
|---|---|---|
| A gateway's room | 1.6 GB | 2.2 GB |
| Groups | 12 | 9 |
| Planned on copies, and with no forward | 88%, 19% | 99.7%, 41% |
| Load | 178 s | 219 s and 180 s |
| Until copies served | 8 to 15 minutes | none after 17 minutes, and none after 12 in a second run |
| Meanwhile, at 300 queries a second | answered | half timed out |

Store machines promised the better steady state and never reached it. Each held 107 million rows, about all that 4 GB can, and had to merge the load,
write an extract for every group and answer every query from that one core. It read 50 to 80 MB a second from its disk. The first run showed extracts queued behind merges,
so a gateway now asks a replica that is free; that was not enough. Store machines now begin at 100 hosts, where there are 17 of them.
The rule counts hosts and not bytes, since `cluster init` knows neither the data nor the machines.

## 240 machines, 300 million edges

198 gateways, 24 store machines, 13 relays and 5 members. The load took 90 s. The first copy of 2 GB served after 12 minutes, and the largest group's after 15.
Two things cost most of that:

- Each of 16 groups extracts its half of the graph from the same 24 cores, so the graph is rewritten eight times. Extracts of one predicate could be shared between groups; that was not built.
- The first estimates of size were wrong enough to repack groups twice, which began some builds again.

Holders waited 15 minutes for their group's builder. That ran out while the copy was spreading, a hundred gateways asked for extracts together, and 4% of queries timed out.
The kernel killed four replicas for lack of memory, among them all three of two shards; the copies went on answering 99.7% of queries.
I restarted those gateways, which then borrowed, and the replicas. Each holder now waits longer than the one before it, so they give up one at a time.
And a replica took its turn for an extract only after it had numbered the terms, so every refused request had allocated tables. It now takes the turn first. Neither change was tried at this size.

## Six billion edges on 30 machines of eight cores

25 gateways held 66 shards three times over, with 24 GB of free disk each. Four drivers sent 6.8 million triples a second at first, and under 2 million after 15 minutes.
Merges had fallen behind: one shard had 84 segments, and preparing new ones took half of its machine, probably because each is linked to all before it. After 19 minutes and 5.0 billion triples, replicas took over a minute to apply one load, which
was reported with an unknown outcome. I stopped there, since some disks had 4 GB left and no copy could have been built. No node was killed.

A load now waits five minutes, and no copy is begun without room on the disk. The cause stays: loads are held back by memory, and should also be by the number of segments.
The merge policy rewrites a segment for an eighth of its size, which suits readers and is far too eager during a long load.

## The last runs

[The figures of that day](earlier-runs.md#before-the-tail-was-traced) are of db23975 on 16 machines, about the same on 240, 2e2b4cf on 48, and e8689f3 on 30 of eight cores.
More than 256 machines shared the tunnel then, which delays a packet to a peer that has been silent for half a minute.

- With `copies=off`, the default layout peaks at 2,500 on 16 machines, and 89dfa10's cells at 3,300. On 48 it is 3,900, where cells had 6,000. A cluster that will not use copies should still ask for cells.
- On 240, three drivers held 11,250 a second for ten minutes, with a p50 of 17 to 18 ms, a p99 of 56 to 61 and 123 timeouts. The fourth could not start, because one of its gateways was dead.
  The kernel had killed it, and another gateway died too. A copy of 55%, a heap of 30% and the JVM's own 10% left too little, so the copy now gets 45%.
- On the 30 large machines, the first copy of 3.9 GB took 8 minutes, ending in one merge on one thread, and each doubling of its holders about 2 more.
  A transfer asks for one chunk at a time.
- There G1 paused for 10 to 21 ms twice a second at 45,000 queries a second, so I blamed it for a p99 of 48 at 15,000. With ZGC, in the first minutes after a restart, one driver saw 50 to 209 at 15,000
  and 75 to 81 at 30,000: no better. The cause of that tail was not found.
