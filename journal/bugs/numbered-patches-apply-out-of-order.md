# Numbered patches applied as 1, 10, 11, 2

Status: fixed

- **Found by** tests of files and patches.
- **How it showed.** A deleted dose came back, with exit 0.
- **Cause.** A folder's names were sorted as text, a zip went by its entries, and `H prev` was ignored.
- **Fix.** Folders and archives go by `NameOrder`, and a patch follows the one that its `H prev` names. Rows are ranked anew when the patch is reduced, so no file is read twice. `PatchOrder` mends a list that a shell's wildcard has sorted as text. It refuses one that may equally be meant as falling, such as `10 9`.
- **Test.** `PatchOrderTest`, and `PatchesTest.aPatchFollowsTheOneThatItNamesAsItsPrevious` and `thePatchesOfAnArchiveGoByTheirNumbers`.
