# A folder with a zip loaded twice, or not at all

Status: fixed

- **Found by** tests of the fixes for plain use.
- **How it showed.** A zip of papers had the folder refused, and one that was unpacked beside itself doubled its blank nodes.
- **Cause.** [A fix](folder-load-skips-zip-files.md) took every zip for data.
- **Fix.** One with no RDF file that the folder lacks is skipped, with a notice.
- **Test.** `PatchOrderTest.aFoldersArchivesAreLoadedIfTheyHaveDataThatIsNotUnpackedBesideThem`.
