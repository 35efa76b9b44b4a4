# Eight groupings at once killed all three replicas of a store

Status: fixed

- **Found by** an independent test of requests near their limits.
- **How it showed.** Eight `GROUP BY` queries of 700,000 groups, each within its limit, ran three replicas out of memory one after the other.
- **Cause.** Each fragment could hold a quarter of the heap, and nothing added them up. When one replica died, the gateway sent the same fragments to the next.
- **Fix.** Every run, on replicas too, is charged to the process's `MemoryAccount`: its tables, the room that its arrays have grown to, its page and what it holds while parked.
  A replica that has no room for a fragment's tables tells the gateway to do the work, so they are not sent on. A gateway whose memory is short spills early, and its sorts' buffers are charged too.
- **Test.** `ReplicaMemoryTest.groupingsAtOnceAreAnsweredOrRefused`, `MemoryAccountTest`.
- **Cost.** A grouping that moves to the gateway starts again, and ships its rows.
