# A late replica that keeps no log stopped the ledger

Status: fixed

- **Found by** reading, while [a late keeper](late-keeper-with-a-higher-era.md) was fixed. A test then showed it.
- **How it showed.** All disks but one replica's were put back, and the cluster ran on. The replica had seen more cold starts, so its return caused one more. That waited for ever for a log with its commits. On real processes the replica fenced its store first, which avoids the wait, so the test holds that back.
- **Cause.** Such a log is worth waiting for after a full stop. It is not once the ledger has run on without it.
- **Fix.** From level 2, a cold start does not wait for a replica that is ahead, if keepers that have not restarted make a quorum. The replica fences its store, as one with a lower promise does.
- **What still waits,** as the manual says: a start after a full stop, and one that hears of a shard which its log does not know, since no replica would fence that. `ledger-rebuild --without` goes on, and fences the store.
- **Test.** `LateNodesTest.aReplicaWithAHigherPromiseFencesItsStoreAndStopsNoLedger`
