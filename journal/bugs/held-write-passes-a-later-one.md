# Two unacknowledged writes may change places in a waiver

Status: fixed

- **Found by** the seeded simulation of lost ledgers, on 1 of 700 seeds.
- **How it shows.** A shard has staged two writes to one subject, and heard of neither commit. The ledger is lost. Only a waived store proves the first, and another proves the second. The shard applies the second at once, and the first when the waiver ends.
- **Cause.** A hold keeps new writes off its subjects, but not one that had committed already.
- **Tried.** The first write used to be [dropped from that shard](rebuilds-in-a-row-misplace-writes.md); now it is whole, but last.
- **Tried, and withdrawn.** A rebuild held every commit that may follow an undecided write. That put a scene of sixteen writes in order, and the three seeds that showed the bug. But a held write is only staged, so it is torn if the waived store is dropped, or if the shard's disks are replaced one by one during the waiver: the scene then tore all sixteen, and without the change the first eight. A query may have seen the later ones, so that is worse than the order.
  It needs the ledger to commit such writes when a store is dropped, and a new replica to fetch what is held.
- **Fix.** [Stores keep the ledger's log](../kept-log.md), which has the order. No write is held.
- **Test.** `RandomFaultsTest`
