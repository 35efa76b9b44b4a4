# A ready keeper had no log, and a plain restart never served

Status: fixed

- **Found by** tests of recovery.
- **How it showed.** The files of two running replicas were deleted, one after the other. Both repaired their shards and were ready. After a stop and a start, only a forced start helped.
- **Cause.** The keeper went on appending to, and syncing, a file that had no name.
- **Fix.** The [same scrub](unchecked-keeper-log-loses-write.md) checks that each file is where a restart would look. Notes that are missing or damaged are written again from memory, so the promise and any fences stay.
- **Leads.** No promise rests on a member's Raft files, since the keepers stand in for all of them.
- **Test.** `KeeperDiskScenesTest`
