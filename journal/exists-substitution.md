# What EXISTS substitutes

## The problem

EXISTS puts the outer row's values in place of its variables. We run it as a join on a batch of rows, which is
the same thing for plain triples, but not for a path of no steps, a nested OPTIONAL, a MINUS or a subquery.

The usual differential run, 3,000 cases, passed. Runs of a million did not:

| Run | Wrong | Kinds |
|---|---|---|
| First | 24 | Of the nine that we saw, seven were in EXISTS. Two crashed the planner: a filtered group inside `GRAPH ?g` did not report that it binds `?g`. |
| Second, commit 2ec1b07 | 8 | Seven ordered subqueries inside EXISTS. One flattened subquery that reported only the variables that it binds. |
| The same seeds, commit cf4c3b2 | 0 | |
| Fresh seeds, commit 9a6f860 | 0 | |

## What was chosen

| Kind | Cause | Fix |
|---|---|---|
| The outer variable comes from `BIND`, `OPTIONAL` or `UNDEF` | It counted as substituted in every row, also where it was unbound. A path, meanwhile, could not start from it. | Plan the pattern twice, behind `bound` and `!bound` |
| MINUS | Its right side ran apart from the outer row | Run it for each row when it reads a substituted variable |
| `DISTINCT`, or `ORDER BY` with no `LIMIT` | The subquery ran apart | Drop the modifier, which cannot change existence |
| `LIMIT`, `OFFSET`, grouping, `BIND(RAND() ...)` | The same | Run the subquery once for each distinct tuple of the outer values that it selects |
| `SERVICE` | Its text is sent as written | Refuse it where joining may differ from substituting |

## Options

Only the chosen ones were built, so there are no timings of the others.

- **Plan again for each outer row.** Exact for every kind, but one round of requests a row, and a planner run too.
- **Give paths their own test for a substituted end.** The first idea. It mends two of the nine, and the next failure
  showed the same cause under OPTIONAL.
- **Split into cases** (chosen for variables that may be unbound). It stays batched and needs no operator. It doubles the
  pattern for each such variable, so plain triples are not split. It used to stop splitting at 256 items and guess; now a
  shape that would pass 8,192 is refused.
- **Make the outer values parameters** of the subquery, as `GRAPH ?g` does. Every operator would have to forget what it
  has fetched between two values, since its keys would not show the parameter.
- **Run the subquery on one row that binds them** (chosen). The values stay variables, so remote operators keep their
  memory, and the first requests of all runs leave in one round. Later hops cost a round for each tuple, unless one shard
  holds all the data and the whole test travels there.

## What we got wrong

- A report of the eight shortest failures threw away the other sixteen seeds of a 19-minute run. It now prints thirty.
  The seeds that are known run every time.
- We dropped `DISTINCT` wherever a variable was substituted. Under a subquery's `OFFSET` or `COUNT` that is wrong, so the
  context now says separately whether only existence matters.
- The generator met a subquery inside EXISTS so seldom that a million cases showed a whole missing feature seven times.
  One world in three now adds 30 such queries.
