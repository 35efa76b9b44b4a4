# Merges wrote until the disk was full

Status: fixed

Seen in the runs of [automatic sharding](../sharding.md) on small disks.

**Cause.** A merge found out that it did not fit when a write failed. Meanwhile the logs on that disk could fail too.

**Fix.** A merge or an extract is put off when it would leave less than half of the disk's reserve. Refusing it beforehand by the size of its inputs was rejected: a merge that drops deleted rows writes far less, and is what frees a full disk. For the same reason, one that begins within the reserve may take half of what is free.

**Test.** `MergeRoomTest`, on a simulated disk. Later runs on disks of 200 and 400 MB showed merges being put off, with no failed write. [The waits of loads](loads-wait-minutes-for-a-split.md) had another cause.
