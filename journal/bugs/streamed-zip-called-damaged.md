# A sound zip was refused as damaged

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** Python's `zipfile` wrote a file to a pipe without deflating it, and the load got 400, "cut short or damaged". So did a file in bzip2 or Deflate64.
- **Cause.** The JDK's stream reads none of these, and each of its failures was called damage.
- **Fix.** `RareZipEntry` reads them as they arrive. A file whose size comes after it ends at the record that states the number of bytes so far, and its checksum must be that of the directory. Encryption and other methods are refused as such.
- **Test.** `DamagedArchivesTest.ofZipInARarerForm`, with every cut and flipped bit, and `aSoundZipThatCannotBeUnpackedIsNotCalledDamaged`
- **Notes.** The reader of Commons Compress was not used: it holds such a file in memory, and guesses its end.
