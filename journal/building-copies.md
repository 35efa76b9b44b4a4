# Building copies in minutes

*Superseded by [swapping tables](swapping-tables.md), which builds a copy without extracts.*

## The problem

At 300 million edges the first copies took 7, 19 and 16 minutes on 48, 240 and 30 machines ([layouts](layouts.md)). The causes seemed many: extracts behind merges, 16 groups extracting the same shards,
one thread merging, slow transfers, and builds begun again. But a load's merges, the extracts and the final merge are one piece of code, and I measured that first.

All timings here are from five cores of a machine shared with other work, at a load of 20 to 28, so CPU times are inflated and only ratios mean much.

## The merge

`MergeMeasurement` on the 29 shards of 100 million stand-in edges: 107 million rows and 25 million terms, with a 1.2 GB heap, so that most inputs are paged as on a 4 GB machine. One run each.

| Each step, on top of the last | CPU ns a row | 14 segments of a load | Half of their predicates |
|---|---:|---:|---:|
| 3cd6e8a | 976 | 930 | 1,930 |
| Rows in batches through a tree of two-way merges; dictionary slots entered 128 at a time; terms written without a second union | 360 | 349 | 582 |
| Terms united by offset-value codes and read by the block; no pass to find used terms where nothing is dropped | 218 | 225 | 567 |

The first step wrote files with the same checksums as before. The old code took each row through a tournament, with a mispredicted branch at each level, and two dependent cache misses to renumber it.
Now each column is unpacked and renumbered in a loop of its own, so misses overlap, and a two-way merge needs no branch. What is left is flat: 48% rows, 18% each for uniting and writing terms.

| Not built | Why not |
|---|---|
| Lending a replica's files in place of an extract | It helps only where nearly everything is wanted, and there extracts are spread over all replicas and are the short step. |
| Sharing extracts between groups | Groups want different parts of the large stores. Extracts by predicate would each need a dictionary, and the builder would merge hundreds. |
| Several threads for one merge | Sections share one file and one checksum. It would at most halve a step of about a minute, and gain nothing on one core. |
| A group's holders each merging a part | Each part would have its own dictionary, which costs memory and every read. |

## Waiting

An extract was refused while any large merge ran or waited, which after a load is minutes. Extracts now have turns of their own. That allows one more set of tables, about 18 bytes for each term of a shard.

**A chain, not a doubling.** A holder lent only a finished copy, so 25 holders took five transfers one after another, each waiting a round trip for every 256 KiB. Now eight chunks are under way,
and a holder lends its files from the moment they begin to arrive. I first planned a fixed order, with each holder asking the one before. That needs rules for dead and slow links. With "one borrower at a time", a chain forms by itself,
since the only gateway that is free is its end. A builder that is still at work is asked once a second, where each waiting holder used to send five requests five times a second.

**Builds begun again.** I expected bad estimates. In a live run of 100 million edges, four groups planned at 515 MiB came to 448, 480, 530 and 549, all within the limit of 560.
Yet two were packed anew 19 s in, on the sizes of the first few extracts. A build now counts only once it has merged, or has extracted so much that it cannot fit. Extracts merge into 0.71 to 0.93 of their size, the least where stores share a vocabulary.

**After a power cut** the bookmark was lost, because it was never synced. It is now, and it is written as soon as a copy serves. After `kill -9` of all eight nodes their copies served from disk in 4 to 8 s; a real power cut was not repeated.

That live run, with the first step of the table and all of this section but the rule on sizes: 8 gateways that were also the replicas, on five cores, served from copies 80 s after the first query.
16 s went on placement, 40 on extracts, 27 on the merges, and 2 to 7 on passing them on.

On 48 real one-core machines, 300 million edges then served in under 4 minutes, of which extracts took 25 to 69 s. On one machine of 32 cores it was 127 s, of which extracts took 37, and the one merge nearly all the rest.

## During a load

On five cores, at 1,500 queries a second on a copy of 30 million edges, loading 4.9 million more into the same predicates at 500,000 a second took the seconds' p99 from 4 to 14 ms to between 22 and 164.
Every answer still came from the copy. Parsing and three replicas' links and merges shared those cores with the queries, so that says little about 32. **The target of twice was not shown to be met.**

A bulk delete wore a copy, and its rebuild began at once, on every store, while the replicas merged. A worn copy now serves on for 10 s, and its successor asks one store at a time.
A merge also looks below only once for a deletion that hides nothing. The delete then cancels its load before any rebuild begins.
**The staleness scenario still misses** with all roles on four cores: at 3,000 queries a second it refused 1,101 queries around the load and 7,611 around the delete, at the commit and again at the merge 20 s later.
The machine's load was 40, where an earlier commit on a quiet one had refused 225, so it is not known whether these changes helped or harmed.
