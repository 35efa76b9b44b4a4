# A keeper vouched for a damaged log, and a write was lost

Status: fixed

- **Found by** tests of recovery.
- **How it showed.** A bit was flipped in a running keeper's log. It stayed ready, and a later write rested on it and one other node. After a power cut that took that node's disk and the ledger's, queries lacked the write.
- **Cause.** A keeper read its log only at a start, and then only up to the first damage. The cold start ignored a replica that was ahead of the best log.
- **Fix.** A keeper reads back 2 MiB of its log, and its notes, twice a second. After damage it counts as empty until the leader has refilled it. An unforced cold start waits if any replica holds a commit that the best log lacks.
- **Tried first.** That check ran before the count of stores, and hid the better advice to start a silent keeper.
- **Cost.** Up to 4 MiB a second of cached reads on each keeper. If a replica is past the log's last mark, a cold start copies that log once more, to see where the unsettled entries lead.
- **Leads.** A revocation was lost in the same way, and is in the test. After a failed sync, `RecordFile.replay` read the record from the cache and took it for durable; a failed append now cuts the file back. A replica that is ahead and returns later has [its own entry](late-replica-joins-with-other-writes.md).
- **Test.** `KeeperDiskScenesTest`, `FailedSyncTest`
