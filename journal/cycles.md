# Cycles

*In one shard or on a copy, most cycles are now closed by [intersections](intersections.md).*

**Problem.** `?a :p ?b . ?b :p ?c . ?c :p ?a` built every pair of a hub's neighbours: about 3 s for 8,000, and no rows. [Pushdown](pushdown.md) had expected little from a multiway join. No single order helps, since the hub is in each place for some rows.

**Decision.** Each row takes the shorter of its two lists, and the other pattern only checks. For triangles that has the bound of a worst-case optimal join. A leapfrog join was not built: it needs lists in one order, which stores with their own dictionaries lack.

- In a shard or on a copy, `ShorterLists` looks at the other list only when a row's own has over 16 entries.
- Across shards, `ShorterSideOperator` runs the planned way until a batch has grown eightfold. Only then does it spend a round on the lists' lengths. Plans that expect under 240 rows there are left as they were.

**Numbers.** Work is index look-ups, entries and rows, as `ProductsTest` counts them, across three shards / in one shard / on a copy. With a hub of 3,000:

| Query | Before | After |
|---|---|---|
| Triangles | 9.0 / 9.0 / 24.7 million | 109,000 / 103,000 / 40,000 |
| Cliques of four | 9.0 / 9.0 / 24.7 million | 124,000 / 112,000 / 56,000 |
| Triangles whose filter already avoids the hub | 81,000 / 88,000 / 88,000 | The same |

On a cluster on three cores, a hub of 8,000 takes 0.05 s. One of 40,000 takes 0.06 s on a copy and 0.7 s from two shards.

**A wrong guess.** That the catalog could say when to ask for lengths. Small writes tell it nothing of hubs, so across shards the work stayed at 9 million. The run now decides.

**What is left.** If the first two patterns share their subject, a shard joins them, and they are taken apart only if the catalog or history shows that the second multiplies rows. A longer cycle is improved only in its last two edges.
