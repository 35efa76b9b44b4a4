# A cut patch was applied if another followed it in an archive

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** Its last deletion applied without the addition that was to follow.
- **Cause.** The end was checked once for each uploaded file.
- **Fix.** `Patch.requireWholeFile` is called for each entry too, however the archive was sent.
- **Test.** `PatchesTest.aCutPatchIsRefusedAnywhereInAnArchive`.
