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
| From 70% | 5.9 | 15.8 |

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

## Wrong guesses

- That a linear gap between bunches could simply be made five times narrower. All 16 that may be open then left at once, and a write behind a slow commit took 99 for 80. The gap now grows with the cube of those open.
- That the replicas' time in the default layout was applying and merging. It is mostly the calls to keepers and the compilers.
