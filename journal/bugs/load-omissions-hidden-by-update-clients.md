# `hindsight update` and the console did not say what a `LOAD` left out

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** One triple of a zip's three was stored, and both said only that the update had committed.
- **Cause.** Neither read the answer, which lists the skipped files and keys.
- **Fix.** Both show them, as `hindsight load` does.
- **Test.** `CommandLineTest.anUpdateSaysWhatItsLoadLeftOut`, `ConsoleUpdatesTest.aLoadSaysWhatItLeftOut`
