# A text filter dropped rows of another pattern

Status: fixed

- **Found by** comparing random queries with 0.5.0 on real processes. One got a 500, when a count of list lengths was handed a cursor that cannot count. The wrong answers were then found by reading its cause, and 0.5.0 gives them too.
- **How it showed.** Once a serving copy had a text index for `:name`, `{ ?a :name ?n . ?c :name ?n FILTER STRSTARTS(?n, "n123") } UNION { ?b :name ?m }` gave 74 rows of 7,549, with status 200.
- **Cause.** A run's patterns share one spare cursor. A pattern whose object has a text filter wraps that cursor to read the index, and it gave back the wrapper. A later scan then read only that filter's candidates. A pattern that is directly followed by its filter has a cursor of its own, so the usual wording was right.
- **Fix.** `MatchOperator` gives back the cursor that it borrowed.
- **Test.** `SearchDifferentialTest.aFilterNarrowsNoScanOfAnotherPattern`.
