# What a small write costs each serving copy

*Superseded for serving copies by [compact tables](compact-tables.md). Its merges remain in shards.*

**Problem.** Every gateway applies every write that its copy covers. At 9,000 writes a second, 100 µs each is a whole core.

A throwaway driver fed one store of 4 million triples with 12,000 writes a second, of three quads, a quarter of them deletes. These are µs of thread CPU a write, for the fifth 100,000.
One run each on four cores of a busy machine, so they are hints.

| | Applying | Flushes and merges | Layers |
|---|---|---|---|
| Before | 16 | 102 | 5.5 |
| A new segment inherits its links | 15 | 73 | 4.5 |
| **And the merge ratio falls from 8 to 2** (kept) | 16 | 45 | 5.2 |
| Or to 1 | 19 | 37 | 6.3 |

**We had planned to apply a round's commits as one batch.** But applying was a seventh of the cost, and over half of it is finding terms, which a batch must do too.
A forwarded query also needs the copy at exactly its own version, so commits cannot be fused. In a running gateway, decoding, the catalog and the result cache together took as much as applying. Nothing there was changed.

**Half of the merges' time went to finding each merged term again in the layers below**, although the inputs' links already said where it was. A merge now hands those on, and a flush looks terms up in its own delta.
If a lower merge finishes first, the inherited link is thrown away and the terms are found as before.

**A ratio of 8 suits readers, and rewrites each row ten times** in the first million. The ratio is now the number of seconds that small writes take to fill a delta, from 2 to 8. Nothing changes below about 400 writes a second.
With 1, readers and applying pay for another layer.

With 13 gateways at 2,500 writes a second on a quiet machine, all storage threads together fell from 667 to 200 µs a write. That includes the quicker merge itself, which came in between.

What is left is a fifth for checking whether deletions still hide something, and a sixth for linking the live delta again after each flush or merge.
