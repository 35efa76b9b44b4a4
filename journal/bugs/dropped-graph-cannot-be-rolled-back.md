# Dropping a large graph kept no state

Status: fixed

Found by an independent test of the operator's tools. Two minutes after `DROP GRAPH`, `CLEAR GRAPH`, `DELETE` or a small `PUT`, the version before could not be rolled back to.

**Cause.** A clear was a bulk write only if it named every graph of its store.

**Fix.** The gateway counts up to 2,000 quads in the graphs that a write clears, and the writer counts those that it inserts and deletes. Replicas do not decide, since all of a store's shards must keep the same version.

**Test.** `GraphHomesTest.clearingOrAddingThousandsOfTriplesCanBeRolledBackAfterARestart`.

**Cost.** One look-up for each store in which a write clears a graph.

**Siblings,** tried later on a real cluster. `CLEAR DEFAULT` beside a named graph, and an `INSERT DATA` of 3,000 triples, were rolled back after 130 s.
