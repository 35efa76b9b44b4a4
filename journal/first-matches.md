# First matches

**Problem.** `?s :mass ?m FILTER NOT EXISTS { ?t :mass ?n FILTER(?n > ?m) }` took about 10 s for 8,000 items. The pattern ran on a whole batch, and stopped only once every row had a match. One row had none, so all were paired with everything.

**Options,** of which only the last was built.

- Run the pattern for each row. Across stores that is a round for each row.
- Run it with a quota of matches for each row, and again with a larger one. A cut-off `OPTIONAL` or `NOT EXISTS` inside would give false matches, and `RAND` would be drawn again.
- Let the joins inside ask which rows are settled (`FirstMatches`). Dropping those is right under any operator, since their outcome no longer matters.

Asking is not enough where a batch holds 8,192 pairs of one row. So a join gives all rows 2 partners, then 8, then 32, and passes them on between turns. In an index, lists of over 16 are set aside and read once for all rows that share them (`LongLists`).

Partners are tried in a scattered order. The dictionary gives objects sorted, and in that order a row would still pass about half of the list before a larger value.

**Numbers.** Work is index look-ups, entries and rows, as `ProductsTest` counts them, across three shards / in one shard / on a copy. With 3,000 items:

| Query | Before | After |
|---|---|---|
| The heaviest item, masses in rising order | Not finished in 15 s on busy cores | 835,000 / 151,000 / 151,000 |
| Members with a fellow member | 22.5 / 22.5 / 21.8 million | 66,000 / 66,000 / 63,000 |

On a cluster on three cores, the heaviest of 8,000 takes 0.13 s. Of 40,000 it takes 0.44 s on a copy and 0.38 s from two shards.

**A wrong guess.** That `UNION` needed no change. It gathers small batches into full ones, which held the news of matches back: 1.65 million on a copy, and 157,000 without that.

**What is left.** A row with no match is still tried with every partner.
