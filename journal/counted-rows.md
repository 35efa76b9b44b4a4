# Counted rows

**Decision.** Where the reader counts rows or ignores repeats, a join gives fewer rows than it has solutions. Equal rows merge after a step. A branch that nothing reads is worked out once for each key. Branches that different readers need are laid side by side.

## The problem

On the `heavy` workload, many-to-many chains were an eighth of the traffic and most of the CPU. `explain --analyze` showed why: a chain of four steps visited the same few thousand drugs millions of times. No join order helps, since every order lists every solution. Counting a star of two lists of 400 took 2.3 s, and 12 ms when the query grouped each side by hand.

## The three moves

All follow from the set of members that have run, so they hold for any order, also one that a join takes during the run.

| Move | After | What it does |
|---|---|---|
| Merge | Eager aggregation | When a variable is dropped, equal rows become one. Counted rows wait for the end of their input, and others go on at once. |
| Count a branch | Yannakakis, with a memo | The remaining members fall into components, linked by unbound variables. One that binds nothing for a reader runs once for each key, and multiplies the row's count. A lone pattern is only the length of a list. |
| Zip | Kuzu's factorized lists | If no aggregate or template triple reads two components, a key gives the sum of their lengths at most. The north-west corner rule gives each value the weight that it has in the product. |

Merging alone is linear when the reader's variables lie at the far end of a chain. It is quadratic when they lie at the start, as in `GROUP BY ?a` or `NOT EXISTS`, because the start is carried along. Counting a branch covers that case, so both are needed.

No table is needed for a right answer. One that reaches an eighth of the run's memory passes its rows on, or forgets its keys, and the group or `DISTINCT` above spills as before.

## Options

| Option | Verdict |
|---|---|
| A count as a field of each batch | Not built. Every operator that makes a batch would have to copy it, and one that forgot would give a wrong count in silence. |
| **A count in two slots** | Chosen. Operators already carry slots that they do not know. One slot would overflow: the walks of eight steps in a graph of degree 50 number 4 × 10¹³. |
| Rewriting the algebra into nested groups | Not built. It fixes the root of the join tree before the run, and the run's choice of where to start is what avoids hubs. |
| A union of the branches, in place of a zip | Not built. Its rows leave variables unbound, which changes `MIN` and `COUNT(*)`. |
| Always merging | A search that finds too few repeats for the work that they would save skips seven rows for each that it has searched. Fewer than 48 rows, or 384 cheap ones, are never searched. |

## What each change gains

The 16 chain shapes of `heavy`, at 5 million edges, with one draw each, on a copy with the baseline plan. The figure is the mean of look-ups and entries, which a busy machine does not disturb. The orders are those that expect all moves.

| Moves | Work | Past 2 s |
|---|---|---|
| None | 5,530,000, of those that finished | 2 |
| Lengths of lists alone | 5,220,000, likewise | 2 |
| Counted branches alone | 5,370,000, likewise | 2 |
| Merges alone | 756,000 | 0 |
| All but lengths of lists | 615,000 | 0 |
| All but counted branches | 481,000 | 0 |
| All | 480,000 | 0 |

Most of those chains read their far end, so merges give nearly all of the gain.

Plain counts read nothing, so there the branches give the gain, and no merge is tried. These are counts in the manner of LSQB's, on a generated social graph of 4.3 million edges. The figure is the engine's own measure of work, in milliseconds.

| Moves | A chain of seven (q1) | Two hops and a list (q6) | A many-to-many chain of four |
|---|---|---|---|
| None | 8,570 | 18,300 | 34,200 |
| Counted branches alone | 616 | 17,400 | 574 |
| Lengths of lists alone | 8,450 | 3,970 | 4,010 |
| All | 608 | 3,930 | 196 |

Zips serve other queries. Four distinct counts over lists of 50 take 6.4 million rows without them.

Hashing was then a sixth of the time. A set of single values now gives each id of their range a cell, since a dictionary numbers like terms side by side. Numbering 600,000 ids takes 2.0 ns each in place of 3.8 if they have 5,000 values, and 18.2 in place of 51.6 if they have 330,000.

The stand-in's CPU time for a query was between 0 and 9% higher in four side-by-side runs on a busy machine, and a profile put about 3% in the new code. The threshold for cheap rows was raised from 48 after that.

With the other changes of this release, twelve such counts ran 1.9 times as fast on one core as one thread of DuckDB 1.5.6, by the geometric mean, and the nine that follow LSQB's 1.5 times. The aim was 2. The machine was busy, and repeats differed by half. What is left is look-ups in joins that multiply nothing, at about 70 ns each.

## What went wrong

- **The first cost model made plans worse.** It let rows merge inside a side join, which lists them. A cross product then looked cheap, and one query made 40 million rows. A side is now costed as it runs.
- **Small first batches spoiled side joins.** A branch under `DISTINCT` tries 32 rows first, in case the reader stops. A side join that was too dear for 32 rows was never tried again, so 26,000 rows were crossed with its start. It is now tried again whenever the rows have doubled. That cut the mean entries of all 100 shapes from 654,000 to 144,000.
- **A zip that trusted estimates missed its first branch.** Where the catalog took a list for one value, that list was multiplied with the rest. Neighbouring rows with one key now count as a branch too.
- **A wrong guess: dear branches are always worth a memo.** With 350,000 keys that never repeat, the memo was a large part of the time. Branches now back off as merges do.

## Not done

- A plain `SELECT`, also under `ORDER BY` with `LIMIT`, still lists every row.
- A side join merges its own rows only [if nothing reads them, or repeats do not matter](sides.md).
- A group with over 64 variables merges only within each run of 32 patterns. A distinct count over a chain of 60 steps took seconds, and over one of 300 it did not end.
- A filter such as `?a != ?c` keeps both variables alive, where a count of all pairs less the equal ones would not.
