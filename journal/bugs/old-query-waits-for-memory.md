# A query too old to refuse waits for memory in a heavy place

Status: open, in part

- **Found by** the work on other fixes, from the code, while fixing [the same for young queries](sort-waits-for-unread-answers.md).
- **How it shows.** A sort that has waited or computed for 0.75 s before it gathers rows, or that needs more than the early check assumes, begins again until there is room. If unread answers hold that room, it keeps its heavy place and gets 504 at its deadline.
- **Cause.** A 429 would be late, and memory that clients hold comes back only when they read, or after 5 minutes.
- **Fix.** A request that waits for memory stands aside in its lane (`FreshStarts`). A sort or grouping moves to disk at a quarter of the room that is left, down to 2 MiB, so it finishes in less.
- **Test.** `CallMemoryTest.anOldQueryHoldsNoHeavyPlaceWhileItWaitsForMemory`, `CrowdedSortTest`
- **What remains.** A query that cannot finish in what unread answers leave still waits until its deadline, though it holds up no other.
- **Test of that.** `CallMemoryTest.aQueryDoesNotWaitUntilItsDeadlineForMemoryThatClientsHold`, expected to fail.
