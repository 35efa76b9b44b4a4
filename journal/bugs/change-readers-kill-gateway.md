# Many readers of large updates killed the gateway

Status: fixed

Found by tests of memory. A gateway with 700 MB died at about 190 readers who were catching up on updates of 9,000 triples.

**Cause.** A commit was booked at its encoded size, and then held as objects, several times as large, while its reader took its time. The commits that a gateway has at hand were copied before they were booked, and stayed reachable after they were given back.

**Fix.** `EncodedChange` reads the quads in place, with a booked index of four bytes for each term. Recent commits are booked before they are copied. If there is no room, they are read from the replicas page by page.

**Test.** `GatewayMemoryTest.readersOfChangesThatStallInALargeWriteAreAnsweredOrRefused`. Its first form, with stalled readers of plain updates, passed without the fix, since most were refused early. It now drops graphs from four shards.
