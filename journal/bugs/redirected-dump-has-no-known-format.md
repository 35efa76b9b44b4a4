# A redirected dump had no known format

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** `data.nt.gz` could not be followed once it led to an address with no file name.
- **Cause.** Only the last address gave the name.
- **Fix.** `RemoteFile` tries `Content-Disposition`, the last address and the first, for `LOAD` too.
- **Test.** `WholeSourcesTest.aFileHasTheSyntaxOfAnyOfItsNames`
