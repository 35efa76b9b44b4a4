# Graphs as a column, and bindings into subqueries

Timings are hints: three nodes on three cores of a machine whose other cores were busy, the drug data in 14 stores plus 16,000 graphs of three triples,
`cache=off`, the best of two or three runs. `RewritesTest` holds the counted work to a bound.

| Query | 89dfa10 | From the stores | From a serving copy |
|---|---:|---:|---:|
| `GRAPH ?g { :a :link ?o OPTIONAL { :a :note ?x } }` | 137 s | 39 ms | 4 ms |
| `GRAPH ?g { :a :link+ ?o }` | 131 s, one run | 15 ms | 5 ms |
| `GROUP BY ?d VALUES ?d { :x }` over two patterns | 11 s | 166 ms | 10 ms |
| A count for each predicate | 4.3 s | 0.8 s | 5 ms |
| Which classes link to which | 6.2 s | 8.7 s | 0.7 s |

The last has no rewrite: its gain is all the serving copy's. From the stores it is no faster, and may be slower, which these runs are too noisy to tell.

## GRAPH

Only triples under a filter had the graph as a column. Any other body ran once for each graph, after a probe for whether that graph exists. `GraphColumn` now moves GRAPH
down to the triples, as algebra to algebra, so the planner and the operators know nothing of it. What took thought:

- **The body must not see `?g`.** `GRAPH ?g { ... FILTER(BOUND(?g)) }` is false. A hidden column is always right, but keeps an outer `?g` from reaching the patterns,
  so it is used only where the body could tell.
- **Paths.** Finding the graphs first takes a second pass. Instead a walk's node is a term with its graph, and a start whose graph is unbound has the edges of that term in all graphs.
- **`LIMIT`, and `MINUS` with no variable that both sides always bind,** still loop, over the graphs where their inside has a match.
- **Listing graphs** was the surprise. With the loop gone, `SELECT ?g { GRAPH ?g {} } LIMIT 10` still ran past 25 s, since each probe of a graph scans its store. Over 256 graphs one
  streaming `DISTINCT` over all quads replaces the probes. [An index by graph](many-graphs.md) came later.

## Subqueries

The first idea was to copy `VALUES` below the grouping. That needs its repeats removed, and does nothing for `:x :p ?d { SELECT ?d ... GROUP BY ?d }`, which is as slow.
So it was not built. A subquery has a second join method instead: its body starts from the distinct keys of each batch. One mechanism serves `VALUES`, filters, `HAVING`,
patterns and `OPTIONAL`, and the planner keeps the old method where keys are many. It is sound for a variable that the body always binds and every modifier keeps, with no `LIMIT` and no chance.

The differential test gained queries of both kinds. 300 seeds with 200 each, 85,280 cases in all, gave no wrong answer.

## Long VALUES

A cell was a parameter, so a million rows made a shape of a million nodes, and passed the limit on the constants that go to a store. Over 2,048 rows the table is now
one parameter. A million IRIs joined to a pattern take 1.9 s from a copy, and 12 s from 14 stores that share their namespace.
