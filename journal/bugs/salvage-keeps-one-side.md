# A salvage kept one side, and did not say which quads the other had

Status: fixed

- **Found by** the fault checker's author, and listed as a cost.
- **How it showed.** Where both histories had written to a store, `--load` undid the newer writes and `--discard` the older. The list named only versions and graphs, so nobody could send them again.
- **Cause.** Only the side that stayed was exported.
- **Fix.** Before either decision, `SavedWrites` replays each other branch to its end, and to the version at which it parted from the one that stays. The difference is synced as an RDF Patch, and the command prints the `load` that applies it. If a side cannot be read whole, the command stops unless it has `--accept-loss`.
- **A first mistake.** A folder counted for a branch only if it had served under the branch's last name. After `--history` it has not, so a whole side was reported as unreadable. `WaivedStoreTest` showed that.
- **Turned down.** The difference between the two ends would undo the side that stays. The logs' own batches are kept only for a while, and do not spell out a clear.
- **What is left.** If every replica's data has absorbed later writes, the common state is gone. Additions and possible deletions are then saved apart. A patch has no idempotency keys and no empty graphs.
- **Cost.** Up to two more exports of the store, and the disk for them.
- **Test.** `SalvageCommandTest` loads the patch with the product's commands and compares the data; `SalvageTest.eitherSideIsSavedAsJustWhatItChanged` and the test after it; `LoneWitnessTest.aStoreThatWasDroppedAndAddedAgainKeepsTheWritesOfBoth`.
