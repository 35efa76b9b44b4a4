# LATERAL

**Problem.** "The first three of each group" had no usable wording. Users fetched every row, and cut the groups themselves.

**Decision.** `LATERAL` substitutes the left side's values as `EXISTS` already does ([exists-substitution.md](exists-substitution.md)), so it needed no operator of its own. The parser reads the word as `OPTIONAL`, and changes the element when its group ends. Jena's own check of the scope rule says only "VALUES: Variable ?b defined", so ours runs first.

A subquery with substituted values ran once for each key. That is right on a copy, where it can stop early, but from the stores it is a round trip for each key. So where the data is not local, the body runs on a batch of keys, `GROUP BY` and `DISTINCT` work as they are, since their rows hold the keys, and `ORDER BY` and `LIMIT` count the rows of each key. The sort cuts as it goes, so its memory follows the answer.

| The first three side effects of each of 8,344 drugs, on two cores | Rows | From a copy | From the stores |
|---|---:|---:|---:|
| Every row, for the client to cut | 136,983 | 53 ms | 75 ms |
| `LATERAL` | 3,653 | 17 ms | 73 ms, in 21 requests and 9 rounds |

**Not built.** The stores could keep the first rows of each key themselves, where one shard has all of a key's matches. That needs a new plan in fragments. It would gain where groups have thousands of rows.

**Views** do not reach into a `LATERAL`, since a subquery there means something else than the same subquery alone.
