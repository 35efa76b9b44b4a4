# /ready stayed 200 while a store's disks took no writes

Status: fixed

- **Found by** reading, as a sibling of `ready-flaps-with-slow-ledger-disks`.
- **Cause.** A replica answered a probe from memory.
- **Fix.** A replica node syncs a byte each second. If that fails, has taken ten seconds, or finds the disk full, the node is not ready in `cluster status`, and does not count towards a store's taking writes. It still answers queries, and `/ready?stores=any` passes.
- **Result.** On a real cluster with syncs of 12 s, writes failed, `/ready` followed after about 11 s, and `cluster status` said "waiting for its disk".
- **Test.** `ReadyWithoutDiskTest`
- **Cost.** One sync a second on each replica node, and one byte in a probe's reply.
