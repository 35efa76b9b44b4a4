# `split` ended every rollback state

Status: fixed

Found by an independent test of the operator's tools. Straight after a split, `rollback` said that no state was kept.

**Cause.** A half, like any new replica, copied only its source's current files.

**Fix.** The loan of a shard's data includes its kept states. Files that they share are fetched once, and on the same node they are linked. So states also outlast moving every replica.

**Test.** `GraphHomesTest.whatWasKeptOutlastsASplitAndAMoveOfEveryReplica`.

**Cost.** A new or repaired replica fetches the kept states before it serves: up to five more times the shard's size after five replacements. A disk that is nearly full still ends the oldest states, since writes need the room.
