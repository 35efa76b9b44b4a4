# Joins by value

Work is index look-ups, entries and rows, as `ProductsTest` counts them, across three shards / in one shard / on a copy. Each side has 3,000 rows.

## A filter on equality

**Problem.** Two patterns that only `FILTER(?a = ?b)` connects were paired in every way: over 3 s for 5,000 rows a side.

**Options,** of which only the last was built.

- Rename one variable to the other. That is wrong for `1` and `1.0`, and does nothing for `LCASE(?a)`.
- Make one side a subquery of the shape. That fixes which side is hashed, and makes learned plans unfit.
- Find the product in the planned order, and join it there (`ValueJoins`). The filter stays, so the join may keep too many pairs and never too few.

A string or an IRI equals only itself, so it is looked up in the index. Other keys are hashed by value, in pieces if the side does not fit.

One hash does not do for numbers. `16777217` equals the float `16777216`, so a safe hash is that of the float, and then some 500,000 neighbouring 13-digit ids share one. `EqualValues` files a number both ways, and only a float seeks by the coarse one.

| Query | Before | After |
|---|---|---|
| Strings | 54 / 54 / 61 million | 51,000 / 45,000 / 45,000 |
| `LCASE` on both sides | The same | 63,000 each |
| Integers with floats; 13-digit integers with decimals | The same | 66,000 each |
| One row with 3,000 | 21,000 each | 18 / 16 / 16 |

On a cluster on three cores, 5,000 a side take 0.02 s, as with a shared variable. 40,000 take 0.07 s on a copy and 0.19 s from the stores.

**What failed.**

- The first version wanted sides with no variable in common, and so missed everything under `GRAPH ?g`.
- With that mended, a second filter joined the first join again, without the variables of its keys, and rows were lost. The differential test's new crowded worlds showed it at once, in 14 queries; its small worlds did not. The filters are now part of the join.

## Unbound keys

**Problem.** A hash join used only the variables that every row bound. With `VALUES (?d ?k) { (<d0> UNDEF) (UNDEF "K1") }` that is none. `MINUS` with no certain variable never hashed.

**Decision.** `PartialIndex` groups rows by what they bind, and hashes each group on what the other row binds too. Splitting `VALUES` into a union would have missed subqueries, `OPTIONAL` and `MINUS`.

The work fell from 9 million to 18,000 everywhere, and for `MINUS` from 4.5 million. On a cluster's copy, 10,000 such rows take 0.06 s, where they took 1.8 s.
