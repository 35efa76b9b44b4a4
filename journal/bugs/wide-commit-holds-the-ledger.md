# A commit of very many new graphs held a ledger member's event loop

Status: fixed

- **Found by** a full run of the tests, once.
- **How it showed.** On crowded cores, a load of 124,900 new graphs into a `--no-copy` store held a ledger member's event loop for a second.
- **Cause.** The names [commit with their load](refused-load-gives-graphs-homes.md), in one entry, which was executed under a lock that event loops took.
- **Tried first.** Telling digests by their bytes, which left the lock in place.
- **Fix.** No lock is held during an execution. A reader that meets one is answered after it. A query that must see the commit still waits for its gateway to apply it.
- **Tests.** `LogStateMachineTest`. `ConcealedNamesTest.manyDigestsLeadToAPrefixWhileTheListHasRoom` makes those graphs in one load again.
