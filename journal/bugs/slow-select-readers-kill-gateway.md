# 45 slow downloads of a 15 MB SELECT killed the gateway

Status: fixed

- **Found by** an independent test of requests near their limits.
- **How it showed.** A gateway with a 1,200 MB heap ran out of memory at about the 45th slow client, and never with `cache=off`.
- **Cause.** The result cache copied a whole column of a batch before it checked its limit of 1 MiB, and kept the copy until the answer ended.
- **Fix.** It checks before each term, drops its copy at once, and is charged to the request. So are an answer's own buffers.
- **Test.** `ResultCacheTest.copyingStopsWithinABatchOnceTheResultIsTooLarge`.
