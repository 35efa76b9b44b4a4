# Requests that waited for memory timed out, while later ones were answered

Status: fixed

- **Found by** an independent test of clients and connectors.
- **How it showed.** On a gateway of 160 MB with 24 clients, 3 of 262 queries of a second or two got 504 after a minute. About 70 later ones passed each.
- **Cause.** The turn for memory went to whichever waiter looked first, and new queries kept taking the room from its holder. A trace showed waits of up to 45 s for one try.
- **Fix.** The turn goes to the earliest that asks. While that one has waited for over 3 s, a new query that gathers 4 MiB gets a quick 429. The script then gave no 504 in 235 and 291 requests, of which the slowest took 31 s. A first attempt favoured a request after its third shortage; that changed nothing, since most never got a third try.
- **Test.** `MemoryTurnTest`, `CallMemoryTest.aYoungQueryThatGathersRowsGivesWayToOneThatHasLongWaitedForMemory`
