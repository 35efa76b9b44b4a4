# Plain queries failed with `VERSION_GONE` on full disks

Status: fixed

- **Found by** runs of [automatic sharding](../sharding.md) on 99% full disks and overloaded cores, where up to 14 of 34,000 queries did.
- **Cause,** by reading. A full disk gives up old versions at once, and a query that has waited for a core may still be at one. The gateway passed that on, though the client had named no version, and a newer one would have done.
- **Fix.** Such a query, export or update begins again on a new snapshot, up to three times. One with `version`, or whose answer has begun, cannot.
- **Test.** `CallMemoryTest.aQueryWhoseSnapshotIsGoneTakesAnotherUnlessItsClientNamedIt`. The run on full disks was not repeated.
