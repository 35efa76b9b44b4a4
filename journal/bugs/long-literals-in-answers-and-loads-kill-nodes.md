# Reading, loading or transforming long literals killed replicas and gateways

Status: fixed

- **Found by** the work on the memory account, which sent 27 kinds of request near their limits, many at once, to gateways with 600 MB and replicas with 300 MB.
- **How it showed.** With the first fixes in place, 30 readers of eight 12 MB literals killed both replicas. So did 16 queries that applied `CONCAT` and `REPLACE` to them. Six loads of such literals killed the gateway, and so did six updates that copied them.
- **Causes.** A parked fragment kept its first and its latest page through their futures. Unsent replies, pages that had arrived, and the copies that functions make were charged to nothing.
  A gateway gathered pages until it had 32,768 rows, whatever they weighed. Each thread of a load kept buffers as large as its longest line.
- **Fix.** A fragment lets go of a page once it is sent. All of the others are charged, as are the parsers of Turtle, RDF/XML and JSON-LD, segment builders and the download of a `LOAD`.
  An answer counts as long from 4 MiB of one shard. A load parses one long line at a time, and waits up to 20 s for room.
- **Test.** `ReplicaMemoryTest.manyReadersOfLongLiteralsAreAnsweredOrRefused`, `ReplicaMemoryTest.functionsOfLongLiteralsAreAnsweredOrRefused`, `GatewayMemoryTest.loadsOfLongLiteralsAtOnceAreTakenOrRefusedAndTheirRowsStream`.
- **Not enough at first.** With the charges alone, 7 of the 30 answers were broken off midway. An answer that has begun now sets room aside and may pass the limit by an eighth, a fragment waits for room between large pages, and a replica's refusal no longer ends such an answer. None was broken off in the five runs since.
- **A fault of the fix.** A segment builder first waited for room for a long term. Large updates that had set that room aside then waited for their own builders, and 3 of 24 ran into their deadline in some rounds. A builder now takes room for one quad in any case (`SegmentBuilderTest`).
