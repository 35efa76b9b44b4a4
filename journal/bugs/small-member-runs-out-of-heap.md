# A ledger member with 512 MB can run out of heap

Status: fixed

- **Found by** arithmetic.
- **How it showed.** A process with that heap, and only a member's state after three million keyed writes, held three images of 74 MB. It ran out of memory in the fourth. No whole member has been seen to die of it.
- **Cause.** A member may lend three images, and makes another for its snapshot. Each is built whole in a buffer and then copied, and none is counted against the heap.
- **Fix.** An image is encoded in small pieces, and a snapshot in one buffer of the right size. A cold start kept up to three copies of the state: the member's own, the best log's, and one to try the unsettled entries on. It now keeps images, and reads one state at a time. A whole member with full tables was not run.
- **Test.** `MemberHeapTest.fullTablesAndTheirImagesFitInTheSmallestHeap`, which also takes a snapshot in.
