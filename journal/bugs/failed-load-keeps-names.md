# A load that failed at its commit kept names beyond 9 MiB

Status: fixed

- **Found by** tests of the core under faults.
- **How it showed.** A load with over 9 MiB of new graph names that was refused after its last byte had been read kept the homes of the rest.
- **Cause.** An entry of the ledger holds 15 MiB, so only 9 MiB [commit with the load](refused-load-gives-graphs-homes.md). The rest were committed first.
- **Fix.** From level 2, those commits only *announce* the names. The catalog holds them apart, where they bind nobody, and the load's own record *adopts* them. So their homes, and their lines in the change stream, have the load's version. A load that fails withdraws them. Those of a dead gateway stay, unseen, until the catalog needs their room.
- **Rejected.** Larger entries cost every member 32 MiB of buffers. Compression only moves the bound. Committing digests first puts them in every reader's change stream. Freeing the homes after a failure misses a gateway that dies.
- **Cost.** Every node lists all the names in one step. Such a load now fails with `CONFLICT` if another write takes one of the names for another store before its commit, or takes their room.
- **Tests.** `GraphHomesTest.norDoesOneWithMoreThanNineMebibytesOfNewNames` and `AnnouncementsTest`.
