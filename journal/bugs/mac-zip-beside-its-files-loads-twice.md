# An archive from macOS was loaded beside its unpacked files

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** Every blank node was there twice.
- **Cause.** The command counted `__MACOSX/._main.ttl` as a file that had not been unpacked. Only the reader knew of such entries.
- **Fix.** Both ask `Syntax.isOfFileManager`.
- **Test.** `PatchOrderTest.aFoldersArchivesAreLoadedIfTheyHaveDataThatIsNotUnpackedBesideThem`.
