# `salvage --discard` is refused after a late keeper

Status: fixed

- **Found by** tests of recovery.
- **How it showed.** After a late keeper fenced a store, `--discard` said that no replica still had the store as the present history knew it. Two of three had served it until the fence.
- **Cause.** A discard only lifted the fence, and left it to each replica to take the lost commits out of its folder. With no forced start no version is skipped, so a replica cannot always tell which those are. The discard was therefore never offered.
- **A fix that was undone.** A discard exported the present branch, and loaded that into new shards. Until the load ended, that branch existed only as the export. A test of recovery killed the discard and returned a second late keeper: the next run deleted the export, and an acknowledged write was gone with no patch. `--load` also finished such a discard without saying so. A refusal is the lesser bug. A sound fix must be able to rebuild the present branch from its retired shards.
- **Fix.** The present branch never leaves its folders. The salvage tells which folders are of the lost branch, saves them, and has their nodes set them aside while the store is still fenced ([the design](../discarding-a-branch.md)).
- **Still refused** below level 4, while a node of the store is silent, and if no folder can be shown to hold the present branch. The refusal says which. `--load` works in each case.
- **Test.** In `LateNodesTest`: `andCanDiscardTheOneThatWasLeftBehind`, which was expected to fail and is otherwise unchanged, `eitherBranchCanStayAfterADiscardHasDiedAndTheLedgerHasRestarted` and `aDiscardWaitsForASilentReplicaAndNoSalvagePassesOverOneThatReturns`.
