# Known values, and values worked out once

## The problem

Five wordings took from 2.5 to over 700 times as long as another wording of the same question. Each had a script that times both. The figures here are those scripts', on two cores of a busy machine, so trust ratios over two. Each script exercises one change, so a row is what that change gains by itself.

| Wording | Before | After | The other wording, after |
|---|---|---|---|
| A grouped subquery that renames its key, from the stores | 4,185 ms | 12 ms | 7 ms |
| `?s = x \|\| ?o = x` on a million triples, on a copy | 69 ms | 7 ms | 7 ms |
| Two groups of 32,000 rows joined on `BIND(UCASE(..))` | over 20 s | 0.78 s, cold | 1.25 s, cold |
| `AVG` of a cast to float over 800,000 rows | 1,618 ms | 87 ms | 67 ms, from 655 |
| Two million comparisons of dateTimes | 5,210 ms | 359 ms | 147 ms with integers, from 228 |

## Renames

`BIND(?s AS ?e)` hid `?e` from its group, as any BIND does. If every solution binds `?s`, the two are one value, so the step now runs as soon as either is known, and binds the other.

Substituting one name for the other in the algebra was considered first. It must choose a direction before the optimizer has chosen an order, and it needs a rule for each operator that lies between. The two-way step needs none: the constraints that keep `OPTIONAL` and `MINUS` in place already order it.

## Disjunctions and STR

A disjunction becomes a union if each alternative allows a look-up. A later branch drops what an earlier one has given, so counts stay right.

- **In the translator, not the planner.** Only the translator knows that a constant equals no other term. The result is an ordinary shape, which nodes of 0.5.0 can plan. The price is that the naive evaluator would read the rewritten query too, so the differential test gives it `FILTER(false || ...)`.
- **Not one table with UNDEF.** That spares copying the pattern, but all its rows would share one join order, and each alternative needs its own.
- **Not beside another constant.** Each branch would repeat the join from that constant. This leaves a scan where the constant is weak, such as a status. Choosing by cost would need both forms in one shape.

`STR(?s) = "text"` looks up `IRI("text")` if `?s` stands where no literal can. An object may be a literal of any type or language with that text, so it is still scanned.

## Computed keys

A group whose BIND makes the variable that joins it ran again for each row. It now runs once for each tuple of the other variables that it reads, and is hashed in pieces, as a [join by value](value-joins.md) is. Rows that hardly share a run take the group's rows as they come, so a LIMIT still stops it.

The first version left a filter of the group outside the join. A row whose cast failed then paired with every row before the filter dropped it, and an independent test found queries 6 to 14 times slower than in 0.5.0. Filters now stay with their BINDs.

The cost model then took a hashed group to give one match for each row, so it joined such a group on its key alone, before a pattern that would have bound its subject. With 37% of the casts failing, that took 419 ms where 0.5.0 took 18. A twentieth of the rows are now taken to have no key, and it takes 21. `ProductsTest` has two such joins, which do over a hundred times the work without that share.

## Expressions

- **A cache by id** in each run, for each largest part of an expression that has one variable or none. It has no table for its first 64 uses, so light queries pay for one small object. All of a run's tables have at most 65,536 places, and keep no long term.
- **Packed values without a copy.** The guess was that dates lacked a packed form. They had one, but a gateway that asks the stores used packed values for nothing, and parsed both sides of each comparison.
- **More packed types:** floats, dates with a zone, times and the parts of dates. Instants count from 2015, so that microseconds fit in 15 digits from 1984 to 2046.
- **Column against column.** A comparison of two variables now runs in one loop, as one with a constant did.

## DISTINCT aggregates

They were 7% of the heavy workload's sorted and grouped shapes. Nanoseconds a row, for 400 groups of random ids:

| Rows | 25,000 | 180,000 | 1,000,000 |
|---|---|---|---|
| Before | 67 | 83 | 94 |
| Reading buckets ahead (not kept) | 67 | 80 | 111 |
| Growing fourfold while small | 54 | 52 | 95 |
| And copying without the general key | 44 | 48 | 84 |

Copying the table cost more than missing the cache.

## Light queries

The stand-in at a million edges took 0.79 ms of CPU a query before the first five changes and the gateway's cutoff, and 0.62 ms after. Those are single runs of 15 s on a busy machine, so they show only that nothing large was lost.
