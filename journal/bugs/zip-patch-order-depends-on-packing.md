# The order of an archive's patches depended on how it was packed

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** `DATE-a`, `-b` and `-c` applied in the order of the entries, and `.bz2` files in another order than `.gz` ones.
- **Cause.** All words after the last number were cut off, and the 2 of `.bz2` was a number.
- **Fix.** The endings go first, and a single letter after a number counts on.
- **Test.** `PatchesTest.theDigitOfACompressionNumbersNothing` and `aLetterAfterANumberCountsOn`.
