# A small load left the planner without degrees

Status: fixed

After 1,200 towns in 30 countries were loaded, a country was expected to have one town.

**Cause.** A small load is an ordinary write, whose record had only a change in the number of triples. All terms of a new predicate were taken to be distinct.

**Fix.** Any write that grows a predicate by over 64 triples and a quarter carries the degrees of what it inserts. Such growth starts a statistics epoch anyway, so plans are costed no more often. The record already had a place for a load's counts, so no level is needed. A predicate that grows only by smaller writes still has no degrees.

**Test.** `QueriesTest` loads 600 towns in 15 countries.
