# A damaged zip loaded in part

Status: fixed

- **Found by** an independent test of loading.
- **How it showed.** A flipped bit in the second header left a third of the triples, with a 200.
- **Cause.** The JDK's stream takes any bad header for the end.
- **Fix.** `WholeZip` compares the names and checksums of the files read with the archive's directory, and allows only padding after it.
- **Test.** `DamagedArchivesTest.ofZip`, which tries every cut, every flipped bit, and zeros at every place
- **Siblings,** tried later on a real cluster. Two zips in a row, and a file that the directory does not list, get 400.
