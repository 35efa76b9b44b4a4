# Path search

**Problem.** `ASK { <a> (!(a|^a))+ <b> }` on two neighbours explored all that could be reached before it looked for `<b>`. So did a path under a `LIMIT`.

**Decision.** `PathSearch` explores from the starts and from the ends, and the side that has cost less goes next. It looks for connected rows whenever exploring has cost as much as the last look.

- Stopping early from one end is not enough: where the answer is no, the small side is often the other one.
- Taking the smaller frontier was not built. One node with a million edges, such as a root class, is a small frontier. So effort is counted in edges, a step is cut off once it costs as much as all before it, and the planned direction has a head start of about 2,000.
- The step back is the planned step in another order. A block of its own in the shape would have made every learned plan of a path unfit. A step that holds another `+`, `*` or `?` is searched from one end only.

With an open end, rows get their nodes in growing instalments, so that a `LIMIT` can stop the walk. [Many rows](paths-from-many-starts.md) share their work.

**Numbers.** Work is index look-ups, entries and rows, as `ProductsTest` counts them, across three shards / in one shard / on a copy. On 60,000 nodes with two edges each:

| Query | Before | After |
|---|---|---|
| Neighbours, by any edge in either direction | 1,569,000 / 1,143,000 / 1,143,000 | Under 100 |
| A target that one outside node leads to | 94,500 each | 9,900 / 5,300 / 9,900 |
| `:to+ ?b` with `LIMIT 10` | 119,000 / 107,000 / 119,000 | 11,400 / 6,100 / 11,400 |

On a cluster, the neighbours take 5 ms beside 1.2 million edges, as they do alone.

**What is left.** Where both sides are large and never meet, the search costs about twice the smaller.
