# The node of a waived and dropped store gave a rebuild the lost history's layout

Status: fixed

- **Found by** an independent test of the fix that asks every node for the newest layout, which caused it.
- **How it showed.** A store was waived and dropped, and another was split. The first one's node returned, and the rebuild lost the writes since the split.
- **Cause.** `ledger-waive` does not skip the layout's epoch, so the lost history's was the higher.
- **Fix.** A rebuild starts from the layout of the node with the furthest mark. It takes a higher epoch only from a layout that can have come from that one (`PartedLayouts.later`).
- **Test.** `LoneWitnessTest.theLayoutOfAStoreThatWasWaivedAndDroppedMisleadsNoRebuild`, which failed without the fix.
- **Notes.** Skipping the epoch was not chosen: old logs must replay as they did.
