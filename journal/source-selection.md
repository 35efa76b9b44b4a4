# Skipping stores, and reusing results

*Superseded for joins on mirrors by [serving copies](serving-copies.md).*

## The problem

Types and labels are in every store, so a plain reading sends a five-pattern query to all 24. Yet a
store may be skipped only on proof, and the proof must hold while writes land.

## Proofs, cheapest first

1. **Predicates and namespaces** are in the catalog, and each commit widens them, so they are never
   stale. They are used twice: between patterns when a plan is compiled, which makes more patterns
   exclusive to one store and lets them travel together, and for each key when it is sent.
2. **Key filters** cover stores that share a namespace. A gateway fetches one when requests to a
   shard keep coming back empty. A filter stamped with a version would be useless after the next
   insert, and inserts come many times a second. So commit records list their keys' hashes, and the
   gateway adds them before any query can see the commit. Filters have 24 bits a key, not the usual
   ten: a request carries dozens of keys, and one false positive sends it.
   With these two, a stand-in query contacts 4.6 stores, which is the number that have matches for its patterns
   (`bench profile` gives the same 4.6). The filters for 10 million edges take 16 MB.
3. **Filters of pairs.** A check such as `?x :grade "A"` passes the filter of each end, since the store has the
   subject and has the grade, and then finds nothing. With a filter of (subject, object) pairs, requests on the hostile
   workload fell from 42 to 34 a query (the baseline sends 70). The work weights changed in the same step.
4. **Covers**, below.

## Stores that only repeat another

The stand-in's learning gain was 1.00: its baseline orders are within a tenth of the best, and key filters cannot
stop a request that does find something. Reading the shapes showed what was left. A drug's label is restated in five stores,
so any batch of drugs goes to all five, and four of the answers are thrown away as duplicates. Real federations do the same.

| Option | Why not, or why |
|---|---|
| Ask the likeliest store first, and the rest only for keys that it missed | Right only for checks, since another store may hold a second label. [Built for those](#probe-order). |
| Prove that a store's predicate is wholly contained in another's | Patterns could then travel together, but one small write ends the proof. Not built. |
| Compare hashes of the two stores' triples | A collision would drop a row, and the hashes must travel anyway. Not built. |
| A filter of the subjects that are exceptions, from comparing the terms themselves | Chosen. A write adds one key to it, and a false positive costs a request. |

With covers and key filters, requests fell from 9.7 to 6.7 a query on seed 1, and the gain rose to 1.15 with only 0.2% of the traffic
on learned plans. So on this workload it is the choice of stores, not of orders, that history improves.

Two traps, both found on paper. A long answer is deduplicated by leaving each row to the first store that holds it, which loses the row if
that store was left out; such an answer is now asked for again from all. And two stores can cover each other for
one subject, so a store is dropped only in favour of one that is still being asked.

## Probe order

Where one match for each key is enough, any order of stores is exact. Asking one first saves up to 30 µs for each other store, and costs a round of 60 µs and its latency when it misses.
Asking all at once shows what each would have settled alone, so nothing needs exploring: a store goes first while it has matched every key of nine requests in ten.
Ranking stores by hits for each key was rejected on paper. A batch of thirty keys needs the second round if any one of them misses.

## Joining on a mirror

A node that holds two shards can join them, but ids belong to a shard, so terms cross from one to the other as text, inside the node.

| Option | Why not, or why |
|---|---|
| Treat the two stores as one in the planner | Plans would depend on mirrors, which come and go. A query that had begun to stream would fail when its mirror was dropped. |
| Send both requests to the same node | Saves no round, and a packet only when they leave together. |
| Compile both ways, and choose for each batch | Chosen. The joint request passes on no row until it has them all, so any failure falls back on two requests. |

The differential test has worlds in which all stores mirror each other.

## What the two gave

Each was switched off and on inside one running cluster, on 7 cores. Figures are for one query.

| | Off | On |
|---|---|---|
| Probe order; biomed, `ASK { $drug rdfs:label ?l }`: requests, median ms | 2.5, 0.63 | 1.0, 0.58 |
| The same, `ASK { $drug ?p ?o }` | 7.0, 0.67 | 1.0, 0.58 |
| Probe order; stand-in at 4 million edges, 60,000 queries: requests, rounds | 5.34, 2.86 | 5.32, 2.87 |
| Mirrors; the same, with its three mirrors | 5.32, 2.87 | 5.32, 2.87 |
| Mirrors; biomed's `drug-induced-diseases`, with the mirror that suits it | 6.15, 3.4 | 5.45, 2.7 |

I had hoped for some of the stand-in's 3.1 rounds, and got none. A join is local only where each pattern has one source, and only three pairs of its 24 stores are mirrored.
Even on biomed, with the four mirrors chosen for its plans, three of 30 shapes gained.

Mirrored joins were removed; 89dfa10 is the last commit that has them. Besides gaining nothing, they broke P4 with the result cache: a query that was to be
cached ran the join apart, while its trials ran it together, so a plan that won on trials took 3.2 ms against the baseline's 1.8. A [serving copy](serving-copies.md) makes every join local.

## Updates

An update's WHERE clause does without the proof between patterns. If pattern A was never sent to a
store because pattern B had no such namespace, a concurrent insert for B would conflict with nothing
that was recorded. I found this on paper, not in a test.

## The result cache

Validating a result by predicate is simple, and worthless here: the writes are on the predicates that
queries read, so every entry would die within milliseconds. A result therefore keeps a footprint: the
hash of each (predicate, subject) or (predicate, object) that was looked up, or ruled out by a proof.
Replicas report the look-ups inside a fragment only when a result is to be kept.

The gateway has a fixed table of the last version that wrote each region. With one cell for a region,
by arithmetic, 1,500 writes a second would kill an entry of 100 regions by collision about every
second, however hot it was. With two cells and the earlier counting, and an entry's version moved
forward on each hit, a hot entry almost never dies by collision.

Anything that the footprint cannot express drops all entries: a bulk load, a cleared graph, or a
summary that widens. Caching fragments as well [gained nothing](round-trips.md#keeping-replicas-replies-in-the-gateway-lost).

## What is left

The cost model takes it that the filters which a plan needs are held, and knows nothing of covers. A plan
that is tried before its filters exist can lose unfairly, and waits a dozen searches for another chance.
`COUNT(*)` over a predicate must still read the triples of stores whose namespaces overlap.

## Why the result cache gained only 2%

At 300 million edges, with writes, the cache raised the peak from 20,480 to 20,936 queries a second. Counters for each kind of miss showed why. These are the last 10 s
of one run each, with 10 million edges, 100,000 drawn queries and one gateway on six cores of a busy machine; `cache=off` gave 6,641 a second.

| The write clock | Hits | Not seen before | Second sighting | Seemed written | Queries/s |
|---|---|---|---|---|---|
| Two shared cells for a region | 65% | 4% | 1% | 29% | 8,717 |
| Buckets that name their last eight writes | 80% | 4% | 1% | 15% | 11,307 |

Nothing was evicted, no write touched everything, and 0.2% of results were too large. The cells had no tags. By arithmetic, a write elsewhere was taken for a region's own
1% of the time here, and 7% at 1,000 writes a second. That sounds small, but an answer has about a hundred regions, and the dearest answers have the most.

Afterwards, each of 6,395 such misses was traced to a write to a subject or an object that the query had really read, and none to a shared tag, a full bucket or a whole predicate.
So this traffic allows little more than those 80%. The stand-in's writes copy triples that are there already, and a cache could learn to see through that, but real writes would not oblige.
Regions for a subject and object together were not tried. Checking a hit's regions took 9% of the gateway's samples, so their buckets are now fetched all at once; that was not measured apart.

With the new clock and a warm-up of 90 s in place of 50, the cache doubles the peak at 300 million edges. Some of that is the warm-up: each gateway must see each query twice.
