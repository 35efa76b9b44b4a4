# A ledger member with 512 MB can run out of heap

Status: open

- **Found by** arithmetic.
- **How it showed.** A process with that heap, and only a member's state after three million keyed writes, held three images of 74 MB. It ran out of memory in the fourth. No whole member has been seen to die of it.
- **Cause.** A member may lend three images, and makes another for its snapshot. Each is built whole in a buffer and then copied, and none is counted against the heap.
- **What was tried.** Nothing yet. One image alone does fit, against the first estimate. Images should be bounded in bytes, or go by way of a file.
- **Test.** `MemberHeapTest.fullTablesAndTheirImagesFitInTheSmallestHeap`, expected to fail.
