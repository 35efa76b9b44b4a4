# A token that was cut down to reading cannot settle its update

Status: fixed

- **Found by** tests of the console.
- **How it showed.** Find out gets 403.
- **Cause.** Settling is a write: it takes the key, so that the update can no longer apply.
- **Fix.** The route's right still refuses the write, and `FormerWriters` adds to the refusal whether the key was used. The look-up passes admission and takes no key, so a reader cannot push out others' keys.
- **Notes.** "Applied" is final. "Not applied" is told as "so far", and the notice stays, since the right might come back before a delayed request arrives.
- **Test.** `ConsoleUpdatesTest.aTokenThatWasCutDownToReadingCanSettleItsUpdate`.
