# A folder's zip was skipped for another file of the same name

Status: fixed

- **Found by** tests of the second fix.
- **How it showed.** Two zips with their own `data.nt`, beside a third `data.nt`, loaded 1 of 201 triples.
- **Cause.** An archive counted as unpacked if files of its entries' names existed.
- **Fix.** Their sizes and checksums must match.
- **Test.** `PatchOrderTest.aFoldersArchivesAreLoadedIfTheyHaveDataThatIsNotUnpackedBesideThem`.
