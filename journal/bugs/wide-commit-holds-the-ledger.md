# A commit of very many new graphs holds up the ledger's readers

Status: open

- **Found by** a full run of the tests, once.
- **How it showed.** On crowded cores, a load of 124,900 new graphs into a `--no-copy` store held a ledger member's event loop for a second.
- **Cause.** The names now [commit with their load](refused-load-gives-graphs-homes.md), in one entry, which is executed under the lock that readers take. Each digest was also matched against a pattern several times.
- **What was tried.** Digests are now told by their bytes. The gain was not measured, and the lock is still held for the whole entry.
- **Test.** None, since it shows only in time. `ConcealedNamesTest.manyDigestsLeadToAPrefixWhileTheListHasRoom` met it while setting up. That test is about prefixes, and now makes those graphs in ten loads, so it no longer shows this.
