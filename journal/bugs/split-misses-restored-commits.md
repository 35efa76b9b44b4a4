# The halves of a split missed commits that a rebuild finished

Status: fixed

- **Found by** the seeded simulation of lost ledgers.
- **How it showed.** A shard was split before its replicas had applied its last writes, and the ledger was lost. After the rebuild those unacknowledged writes were in their other stores only, or the ledger asked for another rebuild.
- **Cause.** The rebuild gave the parent's commits new versions, but the halves still inherited at the old one, or began empty if the parent had applied nothing.
- **Fix.** A half that holds nothing yet inherits at its parent's last commit (`Recovery.delayHalves`).
- **Test.** `LossScenesTest.theHalvesOfASplitInheritTheCommitsThatARebuildHasRenumbered`. Both cases failed without the fix.
- **Notes.** A first form only ever moved the halves later. They never came back if a second rebuild returned to the first versions: `theyDoSoIfTheNextRebuildGoesBackToTheFirstVersions`.
