# A query could see a new graph before its commit was safe

Status: fixed

- **Found by** an independent test that read the code. It was not shown on a cluster.
- **How it showed.** `GRAPH ?g { OPTIONAL { ?s :p ?o } }` names every graph, but waited only for commits to `:p`. A rebuild could then drop a graph that it had seen.
- **Cause.** `Reach` took only a body with no pattern at all to ask which graphs exist.
- **Fix.** It uses the planner's own rule, `Algebra.matchesTriple`.
- **Test.** `ReachTest`
