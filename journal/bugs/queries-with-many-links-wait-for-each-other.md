# Queries with many links waited for each other's memory

Status: fixed

- **Found by** a tester of limits.
- **How it showed.** Six queries that each read 400,000 links all got 429 after 70 s.
- **Cause.** A request that begins again kept the links that it had read so far.
- **Fix.** `Call.carryThrough` releases them. The six are answered in turn, in 17 to 38 s.
- **Test.** `GatewayMemoryTest.queriesThatReadManyLinksDoNotWaitForEachOthersMemory`.
