# /ready came and went while the ledger's disks were very slow

Status: fixed

- **Found by** an independent test of storage faults.
- **How it showed.** With syncs of 6 s on all members, every write failed, and `/ready` gave 200 in over half of the polls.
- **Cause.** `Member.isFrozen` looked only at the sync under way, so the first four seconds of each counted as healthy.
- **Fix.** A slow sync counts until a quicker one has ended, and that is tried at once. So a single stall costs no more than before.
- **Result.** On a real cluster with syncs of 6 s, 0 of 38 polls gave 200, and it was ready 0.7 s after the disks were. With 3 s, writes passed and all 39 polls gave 200.
- **Test.** `DiskProbeTest`
