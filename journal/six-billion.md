# Six billion edges

**The question.** No machine at hand holds a whole copy of 34 GB, so gateways form groups. Do builds of 20 GB finish, how many queries are left to the stores, and do 15,000 a second stay within 40 ms?
One machine has neither the disk for 400 GiB of replicas nor the memory for several such copies.

**The answer.** On 280 cores, 15,000 a second ran for ten minutes with nothing refused, failed or wrong, at a **p99 of 46 ms, where 40 is the target.** The same cores answered 100,000 a second for 10 s, at 140. Release 0.2.0 peaked at 6,000.

This is one run of 1959ec67, with a new seed (23), TLS, 3 million draws and 5% writes. 33 virtual machines of eight cores and 32 GB were gateways and replicas, and five members and three relays had two cores each.
There were 108 shards, made beforehand: automatic sharding came later, and has not run at this size. Six drivers had machines of their own.

| Step | Took |
|---|---|
| Loading 6.42 billion triples | 10.5 minutes |
| Choosing eleven groups, at 360 queries a second | 14 s |
| Their builds, side by side, of 15.8 to 18.2 GiB against a limit of 20.2 | 10 to 12 minutes for eight of them, and about 18 for the last |
| Passing a copy on, to one gateway or a chain of ten | 2 to 5 minutes |

| Rate | Seconds | p50 | p99 | p99.9 | Failed |
|---|---|---|---|---|---|
| 15,000 | 600 | 14.5 | 46 | 105 | 0 |
| 30,000 | 10 | 16 | 63 | 156 | 0 |
| 50,000 | 10 | 18 | 70 | 203 | 9 had no answer in 3 s, not traced |
| 75,000 | 10 | 21 | 98 | 215 | 1 |
| 100,000 | 10 | 23 | 140 | 224 | 0 |

At 100,000 the processes used 77 cores, or 0.77 ms a query, and most machines were half idle. So more gateways were not added: cores are not what is short.

## What sets the tail

- **1.1% of the queries need a store, and that is the hundredth.** Such a query asks up to 19 shards on other machines, and from the stores alone the median was about 60 ms. They can hardly be any but the 3% of shapes that never recur.
  The planner had expected 0.2%, since it judged its groups on the 5,000 queries that it had packed them for. I first took that for the fault. But a group holds half of the bytes, so by a rough reckoning it covers a tenth of new shapes, and eleven leave a third.
  More history would gain little. The cure is to read a missing pattern from another gateway's copy, in one request, or machines of 64 GB. Neither was tried.
- **The hosts took 15 cores in the mean, while the processes used 24.** Eight loops that each wake for a few dozen queries a second wait for the host at each wake-up. Fewer loops were not tried.
- **One gateway built its copy during most of the ten minutes.** It had given its builder up after a fixed 15 minutes, three before that ended. The wait now grows with the copy.

## Builds and disks

A builder read 55 to 60 GB. While it merged terms it used 3.5 of its 8 cores, a quarter of that in searching for each wanted term's place, which is now gone. Tables used 6.5.
[Reading all segments ahead](large-copies.md#a-build-under-overload) came after this run. Copies turned out from 5% smaller to 29% larger than planned, and all fitted.

The disks had 23 GB each, and the data took 12. Kept states, merges and the segments that builds had borrowed left 0 to 4 GB free, and one merge was put off for lack of room. No copy could be saved, so a full restart would have cost the builds again.

## Gateways on machines of their own

**The question.** With no replica beside it and a heap of 3 GB, a gateway has room for about 70% of the copy, not half. Does that bring the queries that need a store well under a hundredth, and so the p99 under 40 ms?

**The answer.** Yes. On 392 cores, 15,000 a second ran for ten minutes at a **p99 of 37.6 ms**, with nothing refused, failed or wrong. 0.2% of the queries needed a store, and 36% a forward.

This is one run, with a new seed (37). 32 gateways had eight cores and 32 GB, `-Xmx3g` and four loops. 60 store machines, five members and three relays had two cores and 8 GB.
`--gateways 32` would have put replicas on the gateways too, so from 100 machines it now keeps them apart. The layout, the heap, the loops and [fewer survivors](survivors.md) changed together, and were not timed apart.

| Step | Took |
|---|---|
| Loading 6.42 billion triples | 14.5 minutes |
| Ten groups' builds, of 21 to 22 GiB against a limit of 24.5, and passing them on | 14 minutes at most |
| Meanwhile, 780 queries a second for 50 s, from cold stores | A p50 of 140 ms, and 0.3% timed out at 3 s |

| Rate | Seconds | p50 | p99 | p99.9 | Failed |
|---|---|---|---|---|---|
| 15,000, after two minutes at up to 30,000 | 600 | 13.6 | 37.6 | 69 | 0 |
| 50,000 | 17 | 18 | 57 | 87 | 0 |
| 75,000 | 17 | 22 | 287 | 354 | 0 |
| 100,000 | 17 | 27 | 573 | 799 | 0 |
| 100,000 again | 17 | 573 | | | 14% timed out |
| `copies=off`, 600 clients: 4,900 | 17 | 76 to 103 | 508 to 578 | | 28 of 83,000 |

**The high rates were worse than on 280 cores.** In the last step at 100,000, three drivers had a p99 of 50 to 132, and the other three fell seconds behind. Gateways were two thirds idle and refused nothing.
Each driver had 566 connections and three threads. Those connections carry its share only while a query takes under about 28 ms, so I suspect them, but did not trace it. More gateways would not have helped, and were not added.
