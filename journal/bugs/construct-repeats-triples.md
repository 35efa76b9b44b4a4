# A CONSTRUCT answer over 16 MiB repeated triples

Status: fixed

- **Found by** an independent test of answers. The manual admitted it.
- **How it showed.** An answer of 181,001 triples had 183,598 lines.
- **Cause.** The table of triples that had been sent was emptied each time that it passed 16 MiB.
- **Fix.** From then on `DistinctTriples` writes a 160-bit digest of each triple to a sort on disk. A triple that a Bloom filter has never met is sent at once, so the answer still streams.
  The others wait in the sort, and those that are no repeats are sent last.
- **Test.** `GatewayMemoryTest.aLongConstructHasEachTripleOnce`, `DistinctTriplesTest`.
- **Cost.** Past 16 MiB, a SHA-256 and about 25 bytes of the gateway's disk for each triple, and a pass over them at the end.
