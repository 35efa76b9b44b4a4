# A zip's patches changed order with the name of their folder

Status: fixed

- **Found by** tests of the second fix.
- **How it showed.** With one unnumbered patch, the same files gave other data in a folder `v2` than in `v`.
- **Cause.** The folder's digit made every file count as numbered.
- **Fix.** The folder that they all share is left out.
- **Test.** `PatchesTest.theFolderOfAllAnArchivesPatchesDoesNotNumberThem`.
