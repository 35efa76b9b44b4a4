# `skip-bad` took a file with no good line from a zip

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A store was replaced with the other file alone.
- **Cause.** The rule was checked for each upload.
- **Fix.** `LineReader` checks it for each file.
- **Test.** `WholeFilesTest.aFileWithNoGoodLineIsRefusedInAnArchiveToo`
