# A restored cluster reasoned by every graph

Status: fixed

- **Found by** the author of reasoning.
- **How it showed.** After a restore, and on a standby, axioms outside the graphs of `cluster set --schema` had an effect, so answers with `reasoning=true` differed from the primary's.
- **Cause.** A backup did not hold the setting.
- **Fix.** `/stores` lists the graphs, and the backup's `origin` file holds them at its end, where earlier releases do not look. A restore of all stores sets them unless the cluster has its own. A standby follows them.
- **Test.** `SchemaInBackupsTest`.
