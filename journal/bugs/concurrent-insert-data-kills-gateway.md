# Twenty INSERT DATA requests of 6 MB at once killed the gateway

Status: fixed

- **Found by** an independent test of requests near their limits.
- **How it showed.** A gateway with a 1,200 MB heap ran out of memory, and refused none of them.
- **Cause.** Only a request's bytes were charged. Its parsed form takes about ten times as much, and was kept while the update waited for room.
- **Fix.** Each request has a `RequestMemory` in the process's account. Both parsers charge it as they go (`ParseMeter`). When a long text has arrived, sixteen times its length is set aside, so that most refusals come at once.
  A request that holds much and has waited ten seconds for more is refused, since several such could wait for each other.
- **Test.** `GatewayMemoryTest.largeInsertsAtOnceAreAppliedOrRefused`, `MemoryAccountTest`.
- **Cost.** Fewer long texts run at once: about six of 6 MB in a heap of 1,200 MB.
