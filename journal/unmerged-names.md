# Graphs and datatypes under `sameAs`

**Problem.** Ids are merged in the data and in the query. The names of graphs and the datatypes of literals are not merged in the data. A constant that meets one of them must match the data's side.

| Option | Why not |
|---|---|
| Merge graph names too | The manual promises that they are not, and rights go by graph. |
| Merge every `DATATYPE()` | Each call costs a join with the aliases, and `STRDT` would still need the written IRI. |
| Keep constants only in the direct comparison | Misses `VALUES`, `BIND` and parameters, which named queries use. |

**Chosen.** One pass over the shape ties together values that are assigned or compared. Variables that ties reach from a triple pattern hold ids. Those reached from a `GRAPH` or a `DATATYPE` hold names, and constants tied to them stay as written. A datatype that meets an id is merged, so its label is found.

A graph's variable may also stand in a triple, as in `GRAPH ?g { ... } ?g :source ?x`. Where the query itself chooses its values, by `VALUES`, `BIND` or a filter around the pattern, a triple, a path, a search or a comparison with an id takes it for the least of its group. The first version did so only for constants, and only in triples, and a tester lost rows with a computed IRI. With no name given, `?g` still joins only where the graph's name is the least of its group.

The pass runs only when there are links, and its result is kept with the rewriting.
