# A search in a subquery, or beside a path in `GRAPH`, failed

Status: fixed

- **Found by** a tester of path search.
- **How it showed.** A search under `DISTINCT` or `GROUP BY` got 400 although its end or its words were bound. So did one whose literal is its words' variable. Beside `:p*` in `GRAPH ?g` it got 500.
- **Cause.** A subquery was given only what it could not bind, and it counts as binding all that it selects. In `GRAPH`, the path waited for the search to bind the graph, and the search for the path.
- **Fix.** `SearchInputs` finds what searches need from outside, and a subquery gets that. A text search binds its words in each solution, as a path search does its ends. An item that waits for a variable no longer counts as binding it.
- **Test.** `PathSearchTest.aSearchGetsItsValuesWhereverItStands`.
