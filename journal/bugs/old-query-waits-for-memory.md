# A query too old to refuse waited for memory in a heavy place

Status: fixed

- **Found by** the work on other fixes, from the code, while fixing [the same for young queries](sort-waits-for-unread-answers.md).
- **How it shows.** A sort that has waited or computed for 0.75 s before it gathers rows, or that needs more than the early check assumes, begins again until there is room. If unread answers hold that room, it keeps its heavy place and gets 504 at its deadline.
- **Cause.** A 429 would be late, and memory that clients hold comes back only when they read, or after 5 minutes.
- **Fix.** A request that waits for memory stands aside in its lane (`MemoryRetry`). A sort or grouping moves to disk at a quarter of the room that is left, down to 2 MiB, so it finishes in less.
- **Test.** `CallMemoryTest.anOldQueryHoldsNoHeavyPlaceWhileItWaitsForMemory`, `CrowdedSortTest`
- **The rest.** A query that could not finish in what unread answers left still waited until its deadline. Each of its tries now has [stalled downloads move to disk](stalled-downloads-refuse-others.md), an eighth of the memory at a time. Letting it overdraw the account was rejected, since answers that have begun need that reserve.
- **Test of that.** `CallMemoryTest.aStalledDownloadMovesToDiskForAQueryThatNeedsItsMemory`
