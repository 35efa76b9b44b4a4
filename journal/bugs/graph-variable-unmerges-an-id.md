# An id was not merged if its variable also named a graph

Status: fixed

- **Found by** a tester of the fix, before it was released.
- **How it showed.** `BIND(IRI(...) AS ?k) ?k :name ?n` lost its row once `OPTIONAL { GRAPH ?k { ... } }` followed.
- **Cause.** The fix of [linked graphs](same-as-answers-from-another-graph.md) kept such a value as written, and made up for that only for constants in triples.
- **Fix.** Wherever the query chooses the variable's values, they are merged as they meet ids, through the whole table of aliases.
- **Test.** `ReasoningTest.anIdIsMergedThoughItsVariableAlsoNamesAGraph`.
