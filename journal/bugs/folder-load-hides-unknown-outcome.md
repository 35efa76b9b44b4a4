# A folder's load gave one cause for all failed stores

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A store whose reply was lost was listed under another's syntax error, though it had loaded.
- **Cause.** Only the first failure was described.
- **Fix.** Each store is listed with its own.
- **Test.** `CommandLineTest.eachStoreThatWasNotLoadedHasItsOwnCause`
