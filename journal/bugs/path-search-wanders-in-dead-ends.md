# A search for all paths tried every order of a region with no way out

Status: fixed

- **Found by** tests of path search.
- **How it showed.** With `path:maxPathLength -1`, a search of the drug data ran until its deadline. So did one with a single path, beside a clique of 30 nodes.
- **Cause.** The depth-first search knew each node's distance from the end, but not that the path in hand blocked the way.
- **Fix.** `DeadEnds` remembers each node from which the search has failed, for as long as the part of the path that blocks it stays.
- **Test.** `PathSearchTest.aRegionWithNoWayOutIsNotTriedInEveryOrder`.
