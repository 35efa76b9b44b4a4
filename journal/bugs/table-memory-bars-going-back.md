# `--table-memory` ended the way back to 0.5.0

Status: fixed

- **Found by** a tester of upgrades.
- **How it showed.** After `cluster set --table-memory` amid an upgrade, 0.5.0 could not read `cluster.json`.
- **Cause.** The new field was written at any level.
- **Fix.** `cluster set` and `cluster up` refuse the option below level 3, where there are no tables. `up` takes the level from the nodes' folders, since the cluster is down.
- **Test.** `TableMemoryLevelTest`.
