# A restore into an emptied cluster put graphs in the wrong store

Status: fixed

Found by an independent test of the operator's tools. It exited with 0, and a restricted graph was in the default store.

**Cause.** Names were placed by `CREATE SILENT`, which did nothing for a name with another home, and nothing checked.

**Fix.** `RestoredHomes` compares the graph of every quad with the backup's homes and the cluster's, before anything is written. It refuses a graph that would get another home, or for which neither has one.

**Test.** `GraphHomesTest.aRestoreRefusesAGraphWhoseNameIsOfAnotherStore`.

**Cost.** A restore reads its data once more.
