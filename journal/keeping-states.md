# Keeping states for a rollback

Two ways to lose a state were left after 0.3.0, and both came of a guess. A gateway guessed that [several small writes](bugs/small-writes-before-clear-not-counted.md) would not make a clear a bulk write.
A replica guessed [whose old versions](bugs/unrelated-folders-push-out-kept-states.md) filled its disk.

## What a clear removes

A count under 2,000 is now a read of the graph, which the ledger checks like any other. So a clear commits with a true count, or not at all.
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

Not tried, and the way to win the speed back: an overtaken clear commits unchecked with a provisional state, which pushes out none, and the gateway then counts at the version before and tells the replicas. It needs a new mark in batches and a new message.

## Who fills the disk

No list of folders finds every node, since some are in containers or belong to other clusters. All that they share is the disk's free room, so the order of yielding is now fixed by that alone.
Old versions and the files of finished loads take nothing of a reserve of 3 GiB, and are cut back every 5 s. A disk that has been within its reserve for 10 s therefore holds none, and only then does room that unknown others take end a state.

States still leave room beside the shards' own data, as before on a disk of their own. That is worked out from the disk's size and the files seen, and not from what is free.
The cost is on a disk that other programs share: states may fill it to the reserve, where they used to leave as much free as they took.

On a disk of 400 MiB, whose reserve is 25, a state of 126 MiB stayed with 30 free. With 20 free, it was there after 6 s and gone after 16.
