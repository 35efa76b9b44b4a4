# Writes to a lagging shard commit, and get an unknown outcome

Status: fixed

- **Found by** a reading of the known issues.
- **How it showed.** In the simulation, with two of three replicas unable to catch up, each staged write got a version and then `WRITE_OUTCOME_UNKNOWN` after 6 or 7 s.
- **Cause.** A replica that is behind still counts as serving and takes the staged write. It cannot confirm the write until it has all earlier ones.
- **Fix.** A replica that has been waited for in vain takes no writes until it has that commit, and tells the ledger's leader so. This lapses after 30 s, in case the caller was mistaken. The writes that find out, in the first 5 s, still have an unknown outcome.
- **Test.** `LaggingShardScenesTest.aWriteToAShardThatIsKnownToLagIsRefusedOrAcknowledged`.
