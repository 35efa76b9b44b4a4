# From 47 cores to 976 machines

*Superseded for relays by [the pushed feed](pushed-feed.md), which has one tier of them, and for its largest graph by [six billion edges](six-billion.md).*

Runs on virtual machines with 4 GB a core, TLS, three zones and 5% writes unless it says otherwise. Their network is a tunnel on the same cores. Each figure is one run, and no answer was wrong once a load had ended.

## The target is met on larger machines

On 48 one-core machines a gateway holds 40% of the graph, so seven queries in ten are forwarded, and a query costs six packets out where it would cost three. I could find no way around that at 4 GB.
So the same cores were bought differently: eleven machines of four cores, which each hold everything, and three one-core members (ea997d14 and the relays' pace; seed 11).

| Rate | 9,000 | 15,000 | 21,000 | 27,000 | 33,000 | Closed loop |
|---|---|---|---|---|---|---|
| p50 and p99 in ms, in steps of 12 s, by driver | 11 to 12; 35 to 36 | 11 to 13; 38 to 42 | 12 to 15; 49 to 60 | 13; 50 to 53 | 16 to 17; 98 to 100 | about 45,000 a second |

15,000 then held for ten minutes with a p99 of 36.4 ms. The gateways were two thirds busy at the peak, and the one-core members 55 to 80%, so members are what to enlarge next.
My script began its first queries when one driver had finished its part of the load and another had not, and 642 answers lacked rows until that part was in.

## Six billion edges

On 30 machines of eight cores, each with 24 GB of free disk.

| Attempt | Result |
|---|---|
| 66 shards on 25 machines, most stores with two | 5.06 billion in 10.5 minutes, where [the last attempt](layouts.md#six-billion-edges-on-30-machines-of-eight-cores) had taken 19. Then three disks were full, and a load was refused as not applied. |
| 100 shards in proportion to the stores' sizes, `--gateways 30`, `--copy-memory 1g` | 6.42 billion in 14 minutes 55 s, with no node killed. Three of four drivers were done by 12.3 minutes. |

Placement counts shards and not bytes, so shards must be of like size. The folders then held 407 GiB, 10 to 17 each, and a copy that covers these shapes would not fit on what was left.
From the stores, a minute after the load: a peak of about 6,000 a second, and at 2,000 a p50 of 40 ms and a p99 of 320 to 390. A query made 33 requests in 13 packets.

## 976 machines

852 gateways, 60 store machines, 59 relays in two tiers, 5 members; 300 million edges, seed 12. There were 24 drivers, each with its own 35 gateways. Their reports were lost, so latencies are those of two or three drivers, and rates are theirs multiplied.

- **Start.** The ledger led after 13 s. A gateway's first `/ready` connects to every store machine and often fails meanwhile. My script asked one gateway after another, and I gave that up; asked together, all were ready 129 s after the start.
- **Load.** 130 s, from eight drivers.
- **Before there were copies, 1,440 queries a second were too many**: about half timed out at 5 s, and few were refused. Most store machines were 70% idle, while one that I sampled was saturated by packets, extracts and key filters, and so was the first planner's.
  Each gateway sends under two queries a second, so none sees a queue. At 290 a second none failed in the seconds that I read.
- **Copies.** Sixteen groups were published a minute after the first query, and stayed. The first copy served 3.5 minutes later, and all 852 after 7 minutes; the group of 382 took about two minutes to spread. Over 99% of queries then needed no store, and 47% no forward.

| Rate | aa202607: p50, p99 in ms | fd2ad6b1 |
|---|---|---|
| 3,600 | 22; 77 to 89 | not warm yet |
| 15,000 | 32; 120 to 148 | 18; 41 to 51 at the end of the run, and 25; 73 to 91 at its start |
| 30,000 | 39; 115 | 22; 51 to 69 |
| 45,000 | 1,400 to 1,650, and up to 3% timed out | not read |
| 60,000 | 3,100, and 40% timed out | 28; 75 in one step, and a p50 of 1,010 in another |
| 80,000 | | 740; 1,070 to 1,450 |
| 100,000 | | 3,080, and 30% timed out |
| 60,000 with 750 writes a second | 26 to 31; 110 to 116 | |
| Closed loop, with about 1,000 writes a second | 108,000 from 3,400 connections (about 750 writes) | 226,000 from 9,600; 30; 90 to 98. 0.25% of queries and 11% of writes failed. |

**Overlapping rounds had tripled the feed.** Each of three rounds that were out asked for the changes since the same version. At 2,250 writes a second an upper relay sent 61 MB a second and was saturated, which kept all three rounds out for good.
I had reckoned those bytes beforehand and dismissed them, thinking of the lower tier alone. A relay now leaves out what its earlier reply carries, and there are seven upper relays and not three.
The two were changed together, with a restart: afterwards the upper relays that I sampled sent 3 to 22 MB a second, and were 30 to 60% busy.

After a restart of all 976 on their data, five of the 24 drivers saw all their gateways ready within 126 s. Queries sent 20 s later were answered from the copies, and none failed.

**Still wrong.** Beyond about 3,000 writes a second, something in the path of commits or snapshots falls behind. I did not find what, nor why writes failed in the closed loop that followed.
Queries then wait and time out, where P5 wants them refused: a gateway with a hundred queries a second never has many in hand.
Even at low rates a snapshot takes three round trips through the two tiers, so a query's median is 18 ms, and no rate had a p99 under 40.
