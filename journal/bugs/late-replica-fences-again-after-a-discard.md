# A late replica that found its store fenced fences it again after a discard

Status: fixed

- **Found by** a check of new tests, and by CI: a case of `LateNodesTest` waited in vain for a replica to set its folder aside.
- **How it shows.** Disks are put back, and a replica with lost writes returns when its store is fenced already. `salvage --discard` saves those writes as a patch and ends the fence. The replica then opens its folder, and fences the store again. The command waits for it, for up to six hours. A second discard ends that. Nothing is lost.
- **Cause.** A fenced store's folders are not opened, and a salvage only counts such a folder as set aside. Nothing tells its node so.
- **Ruled out.** The replica could take a fence that it has seen for its own. But if it returned after the salvage had listed the folders, its writes would then leave service with no patch. A fix needs a request by which the salvage names the folders that it has saved.
- **The test that failed.** It returned the replica amid a cold start, and assumed that this replica would be the one to fence. It now ends at the fence. Its other assertions went to `aReplicaThatIsAheadButHasMissedAWriteSetsItsFolderAside`, where only the replica can fence. A salvage right after that cold start is no longer tried.
- **Fix.** That request now exists, from level 4 ([the design](../discarding-a-branch.md)). A replica no longer takes a new incarnation as leave to drop its writes: a folder that no salvage has named fences the store again. A command that waits for replicas fails at once if their store is fenced. That last part has no test.
- **The same elsewhere.** A replica also compares itself with its peers, which the salvage did not, so it fenced again if the ledger had forgotten the commits in question. The salvage now takes what most voters have. And if all of a shard's replicas were ahead, a discard emptied them all; each now keeps the commits that both branches have.
- **Test.** In `LateNodesTest`: `oneDiscardSufficesThoughTheReplicaFoundItsStoreFencedAlready`, which was expected to fail and is otherwise unchanged, `oneDiscardSufficesThoughTheLedgerHasForgottenTheWriteThatAReplicaLacks` and `replicasThatAreAllAheadKeepWhatBothBranchesHave`.
