# A late replica that found its store fenced fences it again after a discard

Status: open

- **Found by** a check of new tests, and by CI: a case of `LateNodesTest` waited in vain for a replica to set its folder aside.
- **How it shows.** Disks are put back, and a replica with lost writes returns when its store is fenced already. `salvage --discard` saves those writes as a patch and ends the fence. The replica then opens its folder, and fences the store again. The command waits for it, for up to six hours. A second discard ends that. Nothing is lost.
- **Cause.** A fenced store's folders are not opened, and a salvage only counts such a folder as set aside. Nothing tells its node so.
- **Ruled out.** The replica could take a fence that it has seen for its own. But if it returned after the salvage had listed the folders, its writes would then leave service with no patch. A fix needs a request by which the salvage names the folders that it has saved. That was not built.
- **The test that failed.** It returned the replica amid a cold start, and assumed that this replica would be the one to fence. It now ends at the fence. Its other assertions went to `aReplicaThatIsAheadButHasMissedAWriteSetsItsFolderAside`, where only the replica can fence. A salvage right after that cold start is no longer tried.
- **Test.** `LateNodesTest.oneDiscardSufficesThoughTheReplicaFoundItsStoreFencedAlready`, expected to fail.
