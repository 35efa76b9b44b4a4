# Loads outrun their replicas, and fail

**Open.** Seen once, on 0.5.0, with [6 billion edges on 240 machines](../where-the-time-goes.md). It has no test.

**Symptom.** With 128 loads at once and every node up, five got 503 `WRITE_NOT_APPLIED` after 398 s: "fewer than 2 of the 3 replicas of shard authors/0 took the write (shard id 73 … has not caught up)". A later one got "the write began too long ago". Nothing acknowledged was lost.

**Cause, as far as it is known.** The machines of that shard were the cluster's busiest, with both cores in merges and in applying segments. One of them fell so far behind that it copied the shard from a peer, and meanwhile took no write. Nothing slows loads down to what the busiest replica can apply.

**Since then** writes [wait longer for a voter that is up but not ready](../splits-on-slow-hosts.md). That was not run at this size, and a copy of a large shard can outlast the wait.
