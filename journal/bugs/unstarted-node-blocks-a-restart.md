# A node that was added and never started held up a restart

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** After a full stop, the ledger waited for "node-4, where store a may have moved".
- **Cause.** Members and keepers cannot tell that from a run in which the store did move there, and their disks were put back.
- **Fix.** Gateways can. The node is not waited for if the log has its address, most members have their logs, and [every gateway vouches](../high-water-marks.md). Nor is it if keepers that have not restarted make a quorum.
- **Cost.** If the members, most former keepers and every gateway are all put back to between `add-node` and the drain, the start no longer waits. That case now falls under [this open bug](cluster-put-back-to-before-a-drain.md).
- **Tests.** `RestartScenesTest.norAfterAPowerCut` and the next.
