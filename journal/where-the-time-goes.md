# Where the time goes at the user's size

**The question.** Release 0.5.0 has never run at the user's size: 6 billion edges on 240 machines. In each phase, from the first start to steady traffic, do the machines compute, send or wait, and which of them end last? One machine has neither the disk for 400 GiB of replicas nor the packets between 240 hosts, and the answer decides whether the path across stores needs less work, fewer requests or better balance.

**The answer.** Queries from the stores spend their time on packets: 29 requests a query, and the network takes more of the cores than the product. A load spends it in the replicas, which use over four times the CPU time of the gateways that parse it. With default settings **no serving copy was ever built,** because [each builder ran out of heap](bugs/large-build-exhausts-the-heap.md).

This is one run of 0.5.0 (b9ae39b9) with a new seed (6101), TLS, 500,000 draws and 5% writes. The 240 virtual machines had two cores and 8 GB each: 64 gateways, 163 replica nodes with 106 shards, 5 members and 8 relays. Eight drivers had machines of their own. A round trip takes 2 ms or more, through a tunnel that runs on the same cores. Each machine's `/proc` was read every ten seconds.

## The table

Times of phases are in seconds from the phase's start.

| Phase | Limit | Half done | 90% done | Last done | Why the last were last |
|---|---|---|---|---|---|
| Start, by gateway, until `/ready` | About 1, a JVM's start | 17 | 18 | 18 | All waited for the ledger, which waits for every store. |
| Load of 6.42 billion triples, by triples sent | About 50 | 170 | 365 | 945, and about 100 more for 14 slices | A fault: replicas fell behind, and [five of the eight drivers got 503](bugs/loads-outrun-their-replicas.md). |
| The replicas' merges, by machine | None needed | 944 | 974 | 984 | More work: the three busiest used 1,340 to 1,480 s of CPU, and the median 729. |
| First serving copies | About 60 | Never | | | A fault: the builder died three times, and the other gateways waited for it. |

| Queries from the stores, offered a second | Typical (p50), ms | Slowest 1% (p99), ms | Failed |
|---|---|---|---|
| The limit, up to about 90,000 | 10 | | |
| 2,000 | 32 | 151 | 0 |
| 4,000, twice | 37, 32 | 252, 185 | 0 |
| 6,000 | 32 | 197 | 0 |
| 1,600 clients that wait: 12,500 | 95 | 451 | 0 |
| 15,000 | 1,466 | Timed out | 2.9%, none refused |

Each step lasted 37 s, after about five minutes of earlier traffic. The rows are one driver's, and its rate times eight: the other drivers' reports were lost when the machines were given back. The gateways' counters agree with that rate. None of that driver's 200,000 answers was wrong.

## What the cores did

Each figure is a percentage of a role's cores. "Network" is all CPU time outside the product's process, which is nearly all the tunnel. "Host" is the time that the host took. Waiting for a disk was at most 1% throughout.

| Phase | Role | Computing | Own system calls | Network | Host | Idle | The idle ones wait for |
|---|---|---|---|---|---|---|---|
| Load, until 390 s | Gateways | 29 | 5 | 15 | 5 | 46 | Replicas to take their segments |
| | Replicas | 48 | 8 | 7 | 3 | 34 | The busiest replicas, which were 6% idle |
| Load, after that | Gateways | 10 | 1 | 5 | 2 | 81 | Replicas |
| | Replicas | 31 | 5 | 5 | 2 | 57 | The busiest replicas, which were 8% idle |
| 6,000 queries a second | Gateways | 10 | 4 | 26 | 4 | 56 | Replies |
| | Replicas | 8 | 4 | 20 | 5 | 63 | Requests |
| 12,500 a second | Gateways | 16 | 7 | 39 | 10 | 28 | Replies |
| | Replicas | 13 | 6 | 28 | 6 | 47 | Requests; the busiest was 11% idle |
| | Members | 9 | 7 | 28 | 13 | 43 | Rounds |

The shares are measured. What the idle cores wait for is inferred from which machines were full.

## How the limits were counted

- **A query.** It needs about eight visits to stores, each of which costs 0.6 ms of CPU in packets, and 0.05 ms for its own work. 450 cores then carry about 90,000 a second. Its 3.2 rounds, its snapshot and its client make five round trips of 2 ms.
  It really sent 29 requests in 25 batches, to read 281 index entries. That cost 7.4 ms in the product and 11.7 in the network. So the peak is a seventh of the limit.
- **The load.** Parsing and sorting took gateways 2.7 µs a triple, and the network 1.2. Done once, on all 480 cores, that is 50 s. Replicas took a further 11.7 µs a triple in the first 390 s, half in `shard-files`, which opens and applies segments, and most of the rest in merges. In all they wrote 2 TB, to keep about 0.4.
- **A copy.** A group's copy was to hold 4 GiB, or about 800 million triples. At 0.08 µs a triple, which a build in C supports, that is a minute of one core.

## What follows

1. **The machines are busy with packets, so each query must send fewer.** Quicker look-ups would gain nothing: they are microseconds of the 19 ms. A store must serve from a few parts, not from 4 to 19 shards, and a star must travel whole.
2. **The tail is not a matter of load.** The p99 is 150 to 250 ms at any rate below the peak. Some hosts took over 40% of a machine, and a query that asks 25 machines nearly always meets a slow one. Fewer requests help that too.
3. **A load is limited by its busiest replicas.** They should merge once, when the load pauses, and loads should wait for them and not fail.
4. **Overload at this size times out in the drivers and is not refused,** as it did in 0.4.0.

## A wrong guess

After the five drivers had failed, I sent the last third of their shares again, and thought the load whole. 2.7% of answers then lacked rows. A check of one triple from each of the 3,072 slices found 14 missing. All were of the largest store, and all in the shares of the failed drivers, whose loads of that store had been running for minutes and were never acknowledged. With those loaded, the wrong answers stopped.
