# Replacing a store conflicted with new graphs in another

Status: fixed

Found by an independent test. 25 of 30 replacements got 409.

**Cause.** A replacement read the cluster's list of graphs, which had one version, and tried only six times.

**Fix.** It reads its own store's names, which have a version of their own, and repeats as an update does.

**Test.** `RecentWritesTest.aStoresNamesChangeOnlyWithItsOwnNewGraphs`; the script showed the bug on release 0.2.0.
