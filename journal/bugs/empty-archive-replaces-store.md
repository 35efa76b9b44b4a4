# An archive of no bytes emptied a store

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** `load --replace a.nt.gz` loaded no triples and exited with 0. A link to nothing in a folder was skipped.
- **Cause.** Only the first bytes told what was compressed.
- **Fix.** An empty file is refused if its name, type or `Content-Encoding` says that it is packed. So is a folder with an RDF name that cannot be read.
- **Test.** `DamagedArchivesTest`, `WholeFilesTest.whatTheHeadersSayOfABodyIsHeeded`, `LoadPlanTest.aLinkToNothingStopsTheLoadOfItsFolder`
