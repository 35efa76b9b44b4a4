# Entries in lockstep

## The problem

A small write's median was 23 to 30 ms at 750 a second, and 50 to 60 at the peak. Its six syncs in a row need about 2.
Half of the rest was deliberate waiting: for [a tick](tick-by-load.md) of 16 to 40 ms, and for a gateway's next bunch.
The waits saved CPU time, so quicker writes must not cost more of it at the peak. Times are in ms.

## The arithmetic

Call one Raft commit, with the keepers' syncs after it, a *round*, and its time *r*. A write needs two: one for its entry, and one for the mark that it has settled.

| Design | Rounds a second | A write waits, on average |
|---|---|---|
| A tick *T*, and each mark by itself | 2 / *T* | *T* / 2 + 2*r* |
| Lockstep with a gap *P*: an entry carries the last one's mark | 1 / *P* | 1.5*P* + *r* |

For the same cost, lockstep wins while *P* < 2*r*. So the leader chooses for each mark. It holds the mark for the next entry if that is due within the time that this one took to settle. Otherwise the mark goes alone, and takes that entry's turn.
An entry that takes over 20 to settle no longer holds up the next, so a stall behaves as before.

**Nothing is gained for free.** At an equal number of rounds, latency falls by a quarter at most. The rest has to be paid with spare cores, or by making rounds cheaper.

| The gap | 6 keepers | 72 keepers |
|---|---|---|
| Up to 40% of the leader's cores in use | 1.2 | 3.2 |
| From 70% | 8.7 | 15.9 |

Each gateway adds 0.02, up to 20 in all, since every entry is a block of the feed, and small blocks compress badly. That term is reasoned, and was not measured.
No message, file or rule has changed, so this needs no level.

## Cheaper rounds

Shares are of a profile on four cores, unless they say otherwise.

| Change | By itself |
|---|---|
| A write's own stores are called only for its mark, since any half of the stores can settle it | A fifth fewer calls to keepers, by counting |
| Logs are scrubbed in one buffer outside the heap, and not record by record | The scrub was 7.6% of 72 replicas, and a quarter of it was the read |
| A shard counts the nodes on its disk every 30 s, not twice every 2 s | 4.3% of 72 replicas, on a disk over 60% full |
| A member looks for its open log file, and lists the folder only if that is gone | 1.9% of six nodes |
| The roster is kept between entries; what stores hold rides on the next announcement; under 4 KiB is not deflated | About 2% together |

## Measured

Two virtual machines of 32 EPYC cores, the stand-in at 2 million edges, seed 4711, 5% writes and 256 connections. Each figure is one run of 9 s, after 35 s or more at the peak. The hosts took up to a tenth of the cores in the runs marked *. The second machine's build also had this release's other changes to queries.

| | | Writes' p50 beside 15,000 queries | At the peak | Peak | CPU a query at the peak | Of that, outside the gateways |
|---|---|---:|---:|---:|---:|---:|
| Default layout | 0.5.0 | 28.7 | 54 | 43,900 | 0.375 | 0.131 |
| | Lockstep | **19.3** | **39** | 50,300 | 0.325 | **0.106** |
| `--nodes 6` | 0.5.0 | 23.0 | 43 | 60,900 | 0.226 | 0.029 |
| | Lockstep, with a gap of 5.9* | 13.8 | 28 | 59,900 | 0.261 | 0.046 |
| `--nodes 6`, first machine | 559b6376* | 23.4 | 51 | 49,500 | 0.309 | 0.049 |
| | Lockstep, with a gap of 4.8 | **10.9** | **25** | 58,000 | 0.280 | 0.046 |
| | With a gap of 8 | | 27.5 | 59,600 | 0.270 | 0.043 |

**The targets of 10 and 20 are missed.** With 72 keepers a write is a third quicker, and costs less at the peak. With six it is twice as quick, but its rounds cost about 5% of all CPU time more. A gap of 8 lost only 2.5 against 4.8, so the busy gap was then widened to 8.7.
Beside 15,000 queries, spare cores pay for the speed: 1.5 more in the default layout.

| Taken out of the 10.9 | p50 |
|---|---:|
| The gateway's two syncs side by side | 11.5 |
| The narrower gap between bunches | 12.7 |

Lockstep itself gives the rest.

**What limits it now.** A round takes about 3.3 with six keepers, of which Ratis' threads and syncs have the larger part, and about 7 with 72. There at least 24 processes wake with cold caches for each round, at about 0.5 of CPU each. So 10 would take over three cores.
At the peak, a write also passes three times through a gateway's loop, whose queries take 4. That is inferred from the gaps above, and was not timed by stage.
In their first minute, the 72 replicas' compilers take 2.5 cores. With the quick compiler alone they took 0.5, but replicas also run queries.

## Applying a write to a serving copy

It took a gateway 32 µs on four slow cores. Finding terms was 40%, the tables 15, the caches 15, inflating and decoding 12, and the catalog 7. Nearly all of that waits for memory.

| Change | It spares |
|---|---|
| A write asks the added terms first | The search of the build, when a write names what an earlier one added |
| The gaps of the build that new terms keep falling into are remembered | That search for minted terms that differ only in digits |
| The index of added terms keeps 16 bits of each hash | Reading and hashing every term when it grows, which was 11% |
| The result cache's clocks fetch a write's regions together | Waiting for each in turn |

**It is not halved.** The stand-in's new entities sort next to old ones, all over the build, so two searches a write remain. A Bloom filter of the build would spare those, for a 40th more memory. It was not built, since applying is about 1% of a gateway's CPU time.

## Under faults

The first 2,500 new storms from seed 66100000 passed, before the last changes to the bunches' gap. A later one found [an older bug](bugs/reused-store-id-fences-a-new-store.md).
`hindsight faults` kept every promise through an upgrade from 0.5.0 (seed 6602). With all features (seed 6601), on four cores that other tests filled too, it kept all but one: 22 of 24,155 refusals [came late](bugs/starved-cluster-refuses-late.md). That run was not repeated.

## Wrong guesses

- That a linear gap between bunches could simply be made five times narrower. All 16 that may be open then left at once, and a write behind a slow commit took 99 for 80. The gap now grows with the cube of those open.
- That the replicas' time in the default layout was applying and merging. It is mostly the calls to keepers and the compilers.
