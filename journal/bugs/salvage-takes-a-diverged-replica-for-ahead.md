# A salvage took a replica of another branch for one that was only ahead, and lost writes

Status: fixed

- **Found by** a test of [a late replica](late-replica-holds-up-a-cold-start.md).
- **How it showed.** All disks but one replica's were put back. That replica had a write of version 36, and the cluster acknowledged another to the same shard as version 4. After `salvage --load --accept-loss`, that shard's part of the second write was gone, with no patch and no word of it.
- **Causes.**
  1. Only commits up to the ledger's last were compared, so version 36 passed as a later one. The export then followed that folder.
  2. A replica makes that check as it opens, which none does once another has fenced the store.
  3. `--discard` saved no patch of a folder that was only ahead.
- **Fix.** A folder whose log passes over the ledger's last commit has diverged, and is set aside. A salvage makes the same checks on the folders that are still in place (`LateFolders`). It leaves those that have diverged out of the export, and saves their writes as patches. A discard does so for those that are ahead too.
- **Cost.** A salvage with no lost log fetches each replica's log once more.
- **Tests.** `LateNodesTest.aReplicaThatIsAheadButHasMissedAWriteSetsItsFolderAside` and `aReplicaThatFindsItsStoreFencedAlreadyHasItsWriteSaved`
