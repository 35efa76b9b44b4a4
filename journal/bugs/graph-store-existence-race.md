# Overlapping PUTs both got 201, and DELETEs both 200

Status: fixed

Found by an independent test. In 40 of 40 rounds.

**Cause.** Existence was checked outside any transaction.

**Fix.** Every write now runs through `ConflictRetry` and `Reads`, as updates did. One triple proves that a graph exists, so only its removal is a conflict.

**Test.** `GraphRacesTest.oneOfTwoUploadsMakesAGraphAndOneOfTwoDeletesDropsIt`.

**Cost.** Graph Store writes to named graphs are conditional, so they are always staged, and rivals for one graph take turns. 600 PUTs to one graph, from 24 clients through two gateways, took 27 s against 3.4 s; to distinct graphs, 5.7 s against 4.9 s (one run each, on four cores of a busy machine).
