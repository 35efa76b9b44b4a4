# Readers of changes with long literals killed every node

Status: fixed

Found by tests of memory. Twenty-four readers of a load with three literals of 15 MiB ran the gateway and all replicas out of heap.

**Cause.** A replica made each page on a thread of its own, with several copies of the literal and nothing booked, and each waiting scan kept a buffer of that size. The gateway booked a page only when it came to write it, and had asked for the next by then.

**Fix.** A term's length is known only once it is read. So a replica makes one page at a time for each 256 MiB of heap (`PagePermit`), books a long quad before it copies it, and drops a scan's buffers between pages.
The gateway books a page as it arrives (`PendingPage`). Without room it drops the page: an answer that has not begun is refused or starts again, and one that has waits and asks again. It does not read ahead of a long page.

Of 72 readers, 69 are now answered and 3 refused.

**Test.** `GatewayMemoryTest.readersOfChangesWithLongLiteralsAreAnsweredOrRefused`.
