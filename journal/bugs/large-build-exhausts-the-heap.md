# A copy's build from a large cluster exhausted the gateway's heap

**Found** on 0.5.0, with [6 billion edges on 240 machines](../where-the-time-goes.md). Gateways had 8 GB, and so a heap of 1.4 GB.

**Symptom.** The gateway that built its group's copy ended with `OutOfMemoryError` within about a minute, three times. The others waited for it, so no copy was built.

**Cause.** Eight seconds into a build, the heap held 743 MB of `long[]`, and 223 MB of padding beside such large arrays. The threads were in `SegmentSource.findUsed`. Two tables grew with the segments that were borrowed, however little was read of them: a ticket for every page, and a bit and a half for every term. Neither was booked. Earlier runs at this size had heaps of 3 GB or more.

**Fix.** A `PageTable` keeps tickets only near the pages that are in the cache. The terms' bits lie outside the heap and count towards the copy's limit, so a build that has no room for them stops as any other does. A segment with no wanted predicate has none.

**Tests.** `PagedFileTest` reads two files of a terabyte, and `LentSegmentsTest` checks what is counted. The fix has not been run at 6 billion edges. A store that is fetched later, beside a copy in service, does not book its bits.
