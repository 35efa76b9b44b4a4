# Writes to a lagging shard commit, and get an unknown outcome

Status: open

- **Found by** a reading of the known issues.
- **How it showed.** In the simulation, with two of three replicas unable to catch up, each staged write got a version and then `WRITE_OUTCOME_UNKNOWN` after 6 or 7 s.
- **Cause.** A replica that is behind still counts as serving and takes the staged write. It cannot confirm the write until it has all earlier ones.
- **What was tried.** Nothing yet. Where the two replicas had restarted on their own disks, the writes were rightly refused.
- **Test.** `LaggingShardScenesTest.aWriteToAShardThatIsKnownToLagIsRefusedOrAcknowledged`, expected to fail.
