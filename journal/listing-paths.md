# Listing paths

**Problem.** "How is warfarin connected to Alzheimer's disease?" took one generated query for each length, 1.6 s at length 4, and could not be asked at an unknown length.

## One more leaf of the algebra

`SERVICE path:search` becomes `Algebra.PathSearch`. Its edge pattern is planned twice as an ordinary block, once from each end, and the operator only hands those plans batches of nodes. So snapshots, rights, copies, learning and the result cache's footprint need no code of their own. The search itself always runs in the gateway, and fragments need no new plan.

[The search for closures](path-search.md) was not reused. It only decides whether a path exists, so it has no depths, labels or whole levels.

**Numbers.** If paths were numbered by whichever ends were bound when the operator ran, a join order would change the answer. So the translation decides from the text which ends are given, the numbers start again for each value of those, and the optimizer keeps the search behind whatever may bind them, as it does for a `SERVICE ?endpoint`. Taking every end that another pattern mentions as given was rejected: `?to rdfs:label ?name` after the search would then start a search for each label in the data.

**GraphDB's manual** could be read only in part. The settings' names and the numbering from 0 were checked against public queries that use them. That an edge walked backwards keeps its own start and end is our reading, and is the only way that a row can tell its direction.

## The search

It reads whole levels, from the end that expects fewer edges. A level that grows past twice the other end's estimate is given up, so a hub is read only when both ends are hubs. Once the two depths add up to a length, every edge of every path of that length has been read. Edges too far from either end are dropped, the rest are sorted by their terms, and a depth-first search lists the paths in the order of their numbers.

The first version was right but slow with many paths. The search scanned all steps of a hub to find the few that could still reach the end, and the sort ranked the terms of every step. Now each step points to the next one of its node that leads nearer, and each distinct term is ranked once, for counting sorts. The two changes were made and timed together.

| From a copy, on two cores | Before | After |
|---|---:|---:|
| Count the 219,572 paths of up to six edges | 2,470 ms | 390 ms |
| Refuse those of up to eight | 7,600 ms | 410 ms |
| Refuse those of up to four over any edge, both ways | 31,500 ms | 850 ms |

Refusing all paths of up to eight over any edge still took 9 s, since it read and sorted the whole graph before it counted. So a large search now [counts at each smaller length](bugs/too-many-paths-are-refused-late.md), and that takes under 1.5 s. Counting the paths of up to six edges then took 340 to 580 ms on four busy cores. The search also [remembers its dead ends](bugs/path-search-wanders-in-dead-ends.md).

Many pairs of ends are searched one after another, and share the edges that they read. From the stores each pair still takes its own round trips: the distances from warfarin to 857 diseases took 140 ms on one machine.

## At larger sizes

[The figures](earlier-figures.md#path-search) at 86 million triples were checked in two ways: the copy and the stores gave the same paths for every pair, and for 39 pairs a client counted the paths level by level with plain queries. Between two hubs the time goes to the edges that are read, and not to the few paths. So the shortest paths now find their steps in one pass back from where the two ends met, in place of five passes. That change came after the figures, and has not been timed.

299 million triples loaded in 12 minutes and gave a copy of 1.6 GB, but took 13 GB of disk, which was more than the run could have. It was deleted before any search was timed.
