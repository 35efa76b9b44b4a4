# A token that was cut down to reading cannot settle its update

Status: open

- **Found by** a tester of the console.
- **How it showed.** Find out gets 403.
- **Cause.** Settling is a write: it takes the key, so that the update can no longer apply.
- **What was tried.** Nothing yet. A look-up alone could say "applied", but never "not applied".
- **Test.** `ConsoleUpdatesTest.aTokenThatWasCutDownToReadingCanSettleItsUpdate`, expected to fail.
