# A sort that had little room could not merge what it had written

Status: fixed

- **Found by** CI, where `CrowdedSortTest` failed by chance and so held back a whole landing. Repeated, it failed 4 times in 21.
- **How it showed.** A sort of 25 MB with 8 MiB of room wrote all its rows to disk, and then failed as `OVERLOADED`. A gateway would begin it again, with the same end, until its deadline.
- **Cause.** The less room a sort has, the smaller its chunks. The merge read all of them side by side, at 64 KiB each, so it needed the most memory when there was least. The size of a chunk depended on what the replica held at that moment, hence the chance.
- **Fix.** When reading all lists would take over half of the room, `ExternalSort` first merges neighbours on disk. Such a sort writes its rows once more for each round, which counts against its share of the disk. Others do as before.
- **Test.** `ExternalSortTest.mergesMoreChunksThanItHasRoomToReadAtOnce` failed without the fix. `CrowdedSortTest` is unchanged, and passed 63 times in 63, down to 5 MiB of room.
