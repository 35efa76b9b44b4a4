# Browsers got 500 where the temporary folder is mounted noexec

Status: fixed

- **Found by** a tester of deployments.
- **How it showed.** The console's page, and every answer of a kibibyte or more, failed for a client that accepts zstd.
- **Cause.** The zstd library unpacks itself into that folder, and the gateway chose zstd without asking whether it had loaded.
- **Fix.** Without the library, such a client gets its next choice.
- **Test.** `CompressedAnswersTest.withoutItsNativeLibraryZstdIsNotChosen`.
