# A folder's zip files were skipped

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** `load --replace FOLDER` called a zip "not an RDF file", exited with 0, and the store lost its triples.
- **Cause.** Folders and named files had a test each for what can be loaded.
- **Fix.** Both use `LoadPlan.isRdf`.
- **Test.** `PatchOrderTest.aFoldersArchivesAreLoadedToo`.
