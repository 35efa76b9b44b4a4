# A late replica that keeps no log stopped the ledger

Status: fixed

- **Found by** reading, while [a late keeper](late-keeper-with-a-higher-era.md) was fixed. A test then showed it.
- **How it showed.** All disks but one replica's were put back, and the cluster ran on. The replica had seen more cold starts, so its return caused one more. That waited for ever for a log with its commits. On real processes the replica fenced its store first, which avoids the wait, so the test holds that back.
- **Cause.** Such a log is worth waiting for after a full stop. It is not once the ledger has run on without it.
- **Fix.** From level 3, a cold start does not wait for a replica that is ahead, if keepers that have not restarted make a quorum. The replica fences its store, as one with a lower promise does.
- **What still waits,** as the manual says: a start after a full stop, and one that hears of a shard which its log does not know, since no replica would fence that. `ledger-rebuild --without` goes on, and fences the store.
- **Test.** `LateNodesTest.aReplicaWithAHigherPromiseFencesItsStoreAndStopsNoLedger`

## Can the store answer wrongly before that fence?

Only where it did so already, outside the promises. The wait is left out in two cases.

- **Keepers that have not restarted make a quorum.** A replica applies only what has settled, and what has settled is on half of the stores. That quorum meets those, so the best log has the commit, unless an earlier start went on without it.
- **The replica's own log has given way.** That takes two logs of one history, each with a settled entry that the other lacks. So here too, an earlier start went on without one.

Such a start is one of the [cases that no node can tell](../../docs/promises.md#what-no-node-can-tell). A probe agreed: in 660 random storms and in all scenes, the wait was left out only in `LateKeeperScenesTest`, which puts back all disks but one. In `KeeperDiskScenesTest` a replica is ahead with no such start before, and is waited for.
