# What EXISTS substitutes

## The problem

EXISTS puts the outer row's values in place of its variables. We run it as a join on a batch of rows, which is
the same thing for plain triples, but not for a path of no steps, a nested OPTIONAL, a MINUS or a subquery.

The usual differential run, 3,000 cases, passed. A run of 1,000,987 cases gave 24 wrong answers. It printed only the
eight shortest, and a rerun of part of it found a ninth. Seven of the nine were in EXISTS:

| Kind | Cause | Fix |
|---|---|---|
| The outer variable comes from `BIND`, `OPTIONAL` or `UNDEF` | It counted as substituted in every row, also where it was unbound. A path, meanwhile, could not start from it. | Plan the pattern twice, behind `bound` and `!bound` |
| MINUS inside EXISTS | Its right side ran apart from the outer row | Run it for each row when it reads a substituted variable |
| `SELECT DISTINCT` inside EXISTS | The same | Drop the DISTINCT, which cannot change existence |

The other two crashed the planner: a filtered group inside `GRAPH ?g` did not report that it binds `?g`.

## Options

Neither of the first two was built, so there are no timings.

- **Plan again for each outer row.** Exact, but one round of requests a row.
- **Give paths their own test for a substituted end.** The first idea. It mends two of the nine, and the next failure
  showed the same cause under OPTIONAL.
- **Split into cases** (chosen). It stays batched and needs no new operator. It doubles the pattern for each
  uncertain variable, so plain triples are not split, and splitting stops once a shape has 256 items.

## What we got wrong

A report of the eight shortest failures threw away the other sixteen seeds of a 19-minute run. It now prints thirty.
The seeds that are known run every time.

## Left

A rerun of 180,896 cases had two wrong answers, both with an ordered subquery inside EXISTS that selects an outer
variable. Substituting there means running the subquery once for each outer row, which no operator does yet.

A second million, on other seeds, had eight wrong answers against the first's 24. Seven are of that kind. The eighth was
new: a plain subquery is flattened, but reported only the variables that it binds, so an outer binding reached its filter.
