# Loads outrun their replicas, and fail

Seen once, on 0.5.0, with [6 billion edges on 240 machines](../where-the-time-goes.md).

**Symptom.** With 128 loads at once and every node up, five got 503 `WRITE_NOT_APPLIED` after 398 s: "fewer than 2 of the 3 replicas of shard authors/0 took the write (shard id 73 … has not caught up)". A later one got "the write began too long ago". Nothing acknowledged was lost.

**Cause.** The machines of that shard were the cluster's busiest. The rest comes from reading the code, and from scenes that fail in the same way:

- A commit needs two voters, so nothing bounded how far the third fell behind. It then lost the loads' files, and had to copy the shard.
- A voter that had not applied a commit within 5 s refused every write, although it was at work on that commit.
- A load's 60 s of patience ran from its first try. So after minutes of preparing, one refusal ended it.

**Fix.** [Loads keep to the replicas' pace](../paced-loads.md). It was not run again at that size.

**Test.** `BulkLoadScenesTest`.
