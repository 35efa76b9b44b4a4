# Files of a zip were skipped without notice

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** `.meta.ttl` was neither loaded nor listed, and `LOAD` listed nothing.
- **Cause.** Every name with a leading dot was taken for a file of macOS, and an update had no list.
- **Fix.** Only macOS's own files are passed over in silence. An update's answer lists the others.
- **Test.** `DamagedArchivesTest.eachFileOfAZipIsLoadedOrNamed`, `WholeFilesTest.theAnswerToLoadNamesWhatWasLeftOut`
- **Siblings,** tried later on a real cluster. `.\b.nt` is loaded, and `LOAD` lists an inner zip in `ignoredFiles`.
