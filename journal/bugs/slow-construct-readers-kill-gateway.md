# Slow downloads of a CONSTRUCT answer killed the gateway

Status: fixed

- **Found by** an independent test of requests near their limits.
- **How it showed.** A gateway with a 1,200 MB heap ran out of memory at about the 55th slow client.
- **Cause.** Each graph answer kept up to 16 MiB of triples to drop repeats, charged to nothing.
- **Fix.** The table is charged to its request, and moves to disk sooner while memory is short. `DESCRIBE` and a graph's `GET` have no repeats, and keep no table.
  An answer that has begun can only be broken off, so it sets room aside first, and a new request is refused one while others hold three quarters of what large requests may.
- **Test.** `GatewayMemoryTest.stalledDownloadsOfGraphsGiveTheirMemoryBack`.
