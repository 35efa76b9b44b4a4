# Deleted predicates filled the catalog for good

Status: fixed

Found by tests of limits. After triples with ever new predicates had been inserted and deleted, an empty cluster refused `rdfs:label`.

**Cause.** The summary of a store only grew, and one limit of 40 MiB serves all stores.

**Fix.** When predicates take over a quarter as much as the room that is left, a load, or a write that was refused, first has `UnusedPredicates` ask the replicas which of them have no quads. A commit then has the catalog forget those.

The summary is a proof that queries rely on, so three things guard it:

- The commit carries the predicates as its reads, and is refused if one was written since the count.
- A wide load does not list predicates that the catalog knows. If one began before the commit, the ledger has it describe itself again. A store that has files of a running load is left alone.
- A read of an earlier version [rules out nothing](forgetting-ends-past-versions.md) for that store.

Forgetting at every `CLEAR ALL` and `drop-store` was rejected. It misses plain deletes, and would put these risks, and the emptying of caches and views, on every cluster.

**Tests.** `WideDataTest.predicatesThatNoTripleHasAnyMoreMakeRoomForNewOnes` and `ForgottenPredicatesTest`.

**Cost.** With over 8 MiB of predicates, a load first counts those of each store that has changed. Forgetting takes versions, and needs level 2.

**What is left.** An emptied graph keeps its name in the catalog, since its home decides who may write it. Names with a common start give way to a prefix.
