# A `LIMIT` over a path search kept every row

Status: fixed

- **Found by** a tester of the fix, before it was released.
- **How it showed.** `?to :name ?n { SELECT ?to { search } ORDER BY ?l LIMIT 1 }` gave all nodes.
- **Cause.** The fix of [searches in subqueries](search-does-not-get-its-values.md) ran the subquery for each value of a given end, `LIMIT` and all.
- **Fix.** Through a `LIMIT`, `SearchInputs` passes one end, and only to a search that has none.
- **Test.** `PathSearchTest.aSearchGetsItsValuesWhereverItStands`.
