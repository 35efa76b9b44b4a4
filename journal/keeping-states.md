# Keeping states for a rollback

Two ways to lose a state were left after 0.3.0, and both came of a guess. A gateway guessed that [several small writes](bugs/small-writes-before-clear-not-counted.md) would not make a clear a bulk write.
A replica guessed [whose old versions](bugs/unrelated-folders-push-out-kept-states.md) filled its disk.

## What a clear removes

In a store of several shards, a count under 2,000 is a read of the graph, which the ledger checks like any other. So a clear commits with a true count, or not at all.
That is dear for a graph that others write at the same moment. Clears a second, and their median time, on three nodes with two gateways and four cores:

| Clients that clear, and that insert, in one graph | 0.3.0 | Every insert checked | And waiting for the right of way |
|---|---|---|---|
| 1, 0 | 60, 15 ms | 68, 13 ms | 67, 13 ms |
| 1, 1 | 117, 6 ms | 13, 33 ms; 2 of 105 refused | 43, 8 ms |
| 2, 30 | 42, 43 ms | 5, 0.44 s | 4, 0.54 s |
| 16, 16 | 229, 68 ms | 6, 2.8 s | 5, 3.2 s |
| 32, 0 | 980, 31 ms | 86, 0.39 s | 86, 0.41 s |

Each clearing client also inserted a triple. The other clients' inserts kept within a tenth of their rate, or gained.

The refusals, for which this check was once rejected, were a fault of the right of way. A quick update spent its 30 attempts in under 0.7 s, while its claim takes up to 1.2 s to reach a gateway that only writes.
It now pauses, for longer each time. A fixed pause of 0.3 s refused none either, but halved the inserts' rate.

Rejected on paper:

- A state at every clear. Each costs a flush of every shard of the store, and five small ones would push out a real one.
- Counting after the commit. A gateway that dies just then loses the state.
- Replicas that count for themselves. A shard with none of a graph's triples must keep the state too.

A store of one shard, which is the default, has no such problem. There the gateway does not count. The batch says how many cleared quads would make it a bulk write, and each replica counts that far as it applies it, off its event loop. The count is exact, and no write can overtake it.
Clears a second in a second run of the same kind, 3 or 4 s for each row after 8 s of warming:

| Clients that clear, and that insert | 0.3.0 | A checked read | Replicas count |
|---|---|---|---|
| 1, 0 | 56 | 90 | 55 |
| 1, 1 | 77 | 5 | 50 |
| 2, 30 | 50 | 3 | 58 |
| 16, 16 | 346 | 4 | 479 |
| 32, 0 | 923 | 83 | 1,032 |

Stores of several shards still pay for the read. Not tried for them:

- The ledger could add up the keys that writes since the count have inserted in the graph, and refuse the clear only when they reach what is missing. That looks best, and needs a new kind of entry in read sets.
- An overtaken clear could commit unchecked with a provisional state, which the gateway settles afterwards. But on a busy graph nearly every clear is overtaken, and each state flushes every shard.

## Who fills the disk

No list of folders finds every node, since some are in containers or belong to other clusters. All that they share is the disk's free room, so the order of yielding is now fixed by that alone.
Old versions and the files of finished loads take nothing of a reserve of 3 GiB, and are cut back every 5 s. A disk that has been within its reserve for 10 s therefore holds none.

At first, room that unknown others took ended a state only then. That was unsafe on a disk that other programs share: 30 GiB of states stayed with 4 free. A load or a merge that needs more fails, gives its room back, and so never keeps the disk in its reserve for 10 s. Serving copies and spills, which ask first what is free, never get there at all.

A node's old versions take at most a quarter of what is free beyond the reserve. So that room now counts twice, which allows for four nodes that cannot be seen, and states yield to any shortage that remains: after three minutes, or after 10 s if they take twice the room.
