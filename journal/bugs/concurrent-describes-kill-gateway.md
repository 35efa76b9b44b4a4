# Ten large DESCRIBE queries at once killed the gateway

Status: fixed

- **Found by** an independent test of requests near their limits.
- **How it showed.** Ten descriptions of 900,000 resources each ran a gateway with a 1,200 MB heap out of memory.
- **Cause.** Each kept its resources as objects in a set and a list, outside any run, and so charged to nothing.
- **Fix.** They are kept in one table, which is charged to the request before it grows, and are looked up 2,048 at a time.
- **Test.** `GatewayMemoryTest.largeDescriptionsAtOnceAreAnsweredOrRefused`.
