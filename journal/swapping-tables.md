# Building a compact copy, and changing it in place

## The problem

A copy of 300 million edges served after 127 s on 32 cores ([before](building-copies.md)). Each replica rewrote its shard as an extract, the gateway kept all of those on its disk, and one thread merged them.
A replaced store, a missed split, a large late load, a quarter of growth or any change of scope meant doing it all again, mostly after the old copy had been dropped.

All figures are from three or six cores of a machine shared with other work, one run each. The whole cluster ran on those cores: the stand-in's 321 million triples, one replica a shard, and two gateways.

## Replicas lend what they have

The builder reads a replica's segments where they lie, by byte ranges, through a page cache of 32 MiB and 4 more for each thread. A miss fetches twice what lies in the cache just before it, up to 128 KiB.
So a scan soon reads in large pieces, and a sample of the dictionary does not fetch all of it. The replica serves the bytes from its checked pages, so damage is found as it is for a query.

| | 3 cores | 6 cores, 353 million triples |
|---|---:|---:|
| The builder serves after | 96 s | 53 s |
| The second gateway, from the first one's files | 104 s | 65 s |
| The builder's CPU time; the replicas' | 180 s; 35 s | 215 s, profiled; 47 s |
| The copy, in memory and on disk | 1,626 MiB | 1,925 MiB |
| Read from replicas | 4,779 MiB | |
| The builder's resident memory grew by, at its peak | 2,100 MiB | 3,040 MiB, 770 of it heap |

**32 cores were not measured.** The CPU time divides into 8 s. The longest task is one direction of the largest predicate, 32 million rows at about 175 ns, so I expect 12 to 15 s, and 8 to 12 more for a borrower.
The roofline is reading 4.8 GB and writing 1.7, under a second of memory's time; the build is bound by CPU, at 0.6 µs a triple. Two thirds of that are rows, of which packing takes 38% and renumbering 30%.

**The target of 1.2 times in memory is missed if the heap counts,** at 1.29 and 1.58. Without the heap's growth the second build took 1.18. Nothing but the copy is on the gateway's disk.

What lies above a shard's bottom segment was the hard part:

| Option | Outcome |
|---|---|
| Stage the upper layers as loads after the build | Not built. Scattered deletions touch every chunk, so the build would be done twice. |
| Let the newest layer win in the builder's merge | Not built. A load's ids are not in its sources' order, so equal rows never meet there. |
| The replica says which rows are deleted, as a bitmap, and which graphs are cleared | Kept. Every layer is then only additions, in any order. The bitmap is made when it is first read. |

A shard that was just split refuses to lend until it has been rewritten, which takes as long as an extract did.

A holder of some predicates reads their forward rows once to learn which terms they use, and numbers those densely. For one predicate in eight it fetched under a third of the file, which a test holds it to.

Samples for the text's symbols come in bursts of eight, since each place is a round trip. That costs 0.3% of the dictionary.

## One way to change a copy

A load, a store that must be fetched again, and further predicates are all staged in the live tables and then applied. So hiding and purging emptied stores is gone.

**Widening.** The old predicates follow the feed at once, while the same commits also wait in a queue. The new predicates are fetched at one version, and the queue is replayed on them alone.
A clear cannot be replayed on some predicates, so if one is in the queue, the whole store replays from there, and is uncovered for that moment. Fetching again instead would never end under frequent clears.

**Narrowing** drops a predicate's rows of some stores by rewriting its chunks. The terms stay, so a change of scope is made in place only if there is room for that. In a larger group it must also keep most of the copy, or every holder would read from the replicas.

**A wrong guess:** that following `EVERY_GRAPH` was enough for a replacement. Such a record is vague, and reached the copy as a jump, so the store lagged for some milliseconds. The differential test caught that in a third of its runs.

**A load costs the chunks that it touches, not its size.** I loaded 16 million triples of another seed, which scatter over every table. With one staging thread on three busy cores, loads ran past the 10 s that they wait for copies,
and 18% of queries needed a store; none was refused. Three changes followed, and were not measured apart: a load waits ten times as long for each byte; a third of the cores stage, not a quarter;
and rows that are under a 64th of their chunk join it as changes at the commit, up to 8,192 a load.

**A copy that is nearly full does not yet follow such loads.** At 21 million triples and 85% full, a load of 5% from another seed was followed with no store lagging at its end, but grew the copy by 30%.
The second found no room. The copy was dropped and built anew for a smaller group, a third of that minute's queries went to the stores, none was refused, and 7 of 11,046 failed, for a cause that I did not find.
At 321 million, two such loads had grown the copy by 7%. I suspect terms added one by one, and staged rows that were not yet folded. Loads of known terms, and a replacement, pass at 90% in `ServingCopiesTest`.

A gateway that has had no query for 10 s ignores loads. After 24 such loads, two gateways on three cores took 247 s to catch up, one load at a time, where a build takes 96. They served what the loads had not touched meanwhile.

A restart in the middle of such loads showed a fault: the copy from disk entered service only once every store had caught up, and until then was told of no load, so it served nothing for minutes. It now waits 2 s at most.

After those two loads the copy took 1,759 MiB, and a new build of the same data 1,925. I suspect that the other seeds' terms fall between the first one's and widen its codes, and did not prove it.

**Room.** A staged row widens the codes of its whole chunk until it is folded, so a copy may pass its limit by a tenth meanwhile. Over its limit it then folds everything, and is dropped only if that does not help.

## Saving

Scattered writes soon change every chunk, so saving every 20 s could rewrite all of a copy each time. After a save the gateway now rests a second for each MiB that it wrote. Each chunk is synced by itself, so little is ever unwritten.
Saving 1.6 GB took 3 to 5 s, and a restart served from disk after 10 to 14 s, while all seven nodes started on three cores.

## A write

At 2,400 writes a second, applying one took a gateway **17 to 19 µs, where the aim was 8.** Decoding is 5% of that. The rest is cache misses: 35% finding terms, 26% reading terms again when their index grows, and 31% finding each row in its chunk.
Applying a block of commits at once would gain nothing by itself, unless it overlapped those misses.

## A load during the handover

Two differential tests failed on a busy machine, with right answers that came from the stores or from scans. Only the copy in service is told of a load. If one committed in the 100 ms between a successor's catching up and its taking over, it took over lagging.
It now takes over only if it lags nowhere else than the old copy and no load is staged, and anyhow at the hundredth try. A new test failed 3 times in 10 before, and never in 10 after. That this was the search test's cause is inferred.
Of the other I guessed it wrongly: it failed again, because every 97th of its background writes had 82 KB, which a copy fetches only after the commit.
