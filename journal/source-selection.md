# Skipping stores, and reusing results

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

With both, a stand-in query contacts 4.6 stores, which is the number that its patterns really need
(`bench profile` gives the same 4.6). The filters for 10 million edges take 16 MB.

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

The cost model does not know which key filters are held, so it overprices bind joins where stores
share a vocabulary, by up to ten times on the hostile workload. Trials correct that, at a cost.
`COUNT(*)` over a predicate must still read the triples of stores whose namespaces overlap.
