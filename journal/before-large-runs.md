# Before the runs on 240 and 1,000 machines

**The question.** Would the stores alone hold 15,000 queries a second at a p99 of 40 ms, with 6 billion edges on 240 machines of two cores? That run is expensive, so it was to be made only if one machine and a simulation said yes.

**The answer.** The rate should hold, with over half of the cores idle. **The p99 should be 65 to 125 ms** on the virtual machines at hand, so the run was not made. Their hosts stop a gateway for too long, too often: on the same day, [48 of them](direct-rounds.md) had a p99 of 50 to 98 with serving copies, and no request to a store at all.

## The simulation

A build noted each request to a store and each wait for one, in order, under the stand-in's default plans. It had 5 million edges in the 109 shards of 6 billion. Key filters and proofs were priced as at the full size, where a gateway seldom earns one, and rounds as at 2 ms. A query made 2.4 rounds, the slowest hundredth five, and sent 10.8 requests to 29 parts. Before paths read ahead, it was 3.0 and nine.

The simulator replays those on 80 gateways, 149 replica nodes and five members of eight cores, with direct rounds, hedges, and each query going to the gateway with the fewest in hand. Each packet costs both ends 0.07 ms. Each host takes its own share of a machine's cores, in stalls of random length. That share was measured, but the stalls' length was not, so there are several rows. Each has two seeds, of 1.5 s.

| The median host takes; mean stall | It fits | Copies on 43 one-core gateways: p99 | The stores alone: p50; p99 | With a head start |
|---|---|---|---|---|
| 1.2%; 5 ms | [120 machines](scale-runs.md), once | 16, 18 | 12.5; 32, 34 | 9.6; 29 |
| 5%; 5 ms | The shares measured on 48 machines | 25, 27 | 18; 51, 53 | 14; 46 |
| 5%; 8 ms | The same, and nearly their best steps | 36, 41 | 19; 68, 69 | 15; 59 |
| 1.2%, and a few hosts far more; 35 ms | [0.5.0 at this size](where-the-time-goes.md) | 65, 81 | 13; 101, 125 | 10.5; 102 |

The last row gives 0.5.0's shards 32; 150 at 2,000 queries a second and 37; 170 at 6,000, where the real machines had 32; 151 and 32; 197. The 48 machines lie between the last two rows. The trace had 3,800 queries; one of 9,800 from a later build gave a p99 of 31 for the first row, 65 and 69 for the third, and 106 and 120 for the last. Gateways are 37% busy, and replica nodes 22%, or 47% for the busiest.

- **Rounds are no longer the tail.** The slowest hundredth make three. Capping every query at six had gained only 2 ms, and whole stores in place of parts 1.
- **A head start** runs the query on the last catalog while its snapshot is taken, [as 0.1.0 did](scale.md#a-head-start-kept). It gains 3 to 10 ms, closes the gap in no row, and was not built.
- **Nor would all remedies together do.** For the last two rows, drivers on quiet hosts give 64 to 66 and 93 to 112. Sending nothing to a gateway that loses over 12% gives 58 to 63 and 87 to 112. With quick holders preferred and a head start as well, it is 52 to 58 and 84 to 92.

## A part of real size

One machine loaded a quarter of the subjects of the largest store at 6 billion edges: 254 million triples, in five shards on two nodes. Each node was told that it had two cores and 8 GB, less what it had taken. This predates [the cheaper builds](sharing-a-build.md).

| | |
|---|---|
| The part's tables | 1,788 MiB, or 7.4 bytes a triple. The catalog's estimate was 17% lower. |
| Their build, during the load | 90 s, and 7 s more for the second holder |
| The builder's memory at its peak, with three shards | 5.6 GB |
| Disk, soon after the load | About 59 bytes a triple for each replica |

The largest real part has about 320 million triples, so it should peak near 6.4 GB. That size did not fit the disk.

## How to make either run

These steps were rehearsed on twelve nodes with TLS, on one machine. `$W` is `--edges 6G --seed N`, or `300M` for 1,000 machines.

1. Give five machines eight cores, mark them `cores=8` in the hosts file, and run `cluster init` with the options of `bench stores`. For the stores alone add `--gateways 80 --relays 6`, and `--shards-of` for a shard of about 64 million triples. With 100 gateways, the replica nodes have too little memory to spread the large parts.
2. Start all nodes, and ask all gateways' `/ready` together, not in turn. Read each machine's `/proc/stat` every ten seconds, also the drivers'. A driver whose host takes a fifth of it can double its own p99, so have spare ones.
3. On each driver run `bench load $W --part I/N`, and then `bench prepare`. Wait for all: answers lack rows until the last part is in.
4. Send about 300 queries a second in all, with `--copies-off` for the stores alone. Go on once `cluster status` lists every part as served, or once `hindsight_copy_bytes` is above 0 on every gateway. **More traffic than the stores bear times out and is not refused,** since a gateway with a few connections sees no queue, and it slows the builds eightfold.
5. Run `bench ladder --start-at` on all drivers, for rising rates and then for ten minutes. Allow a minute for them to connect. With 1,000 machines, give each driver its own gateways. `hindsight_table_fallbacks_total` should stay near 0.
6. Cause the faults, and only then seek the goodput. Add the drivers' reports up with `bench merge`.

## What may still go wrong on 1,000

- The [tree for loads](many-nodes.md) has run with two levels of 36 gateways on one machine, also with a parent killed and one paused, and with three levels only in a test. The fault checker never starts enough gateways to use it. The slower passing of worn copies has not been measured.
- Copies that fill 93% of their memory grow by about 8 MB a minute under these writes, if all of those are of their predicates. A group may then be packed anew after a quarter of an hour.
- A gateway has 17 queries a second, and forwards half of them to some 50 peers. On a network that forgets idle routes, the rarest of those will be slow.
- Members have room for the direct rounds of about 20,000 queries a second. The search for goodput will go through relays.
