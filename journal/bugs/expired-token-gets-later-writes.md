# An expired token was given writes made after its end

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** `GET /changes?wait=40` answered with a write made three seconds after the token's expiry.
- **Cause.** Expiry was tested only as a request arrived, on purpose, so that long loads would finish.
- **Fix.** `CallAccess` tests it after every snapshot and before a commit is sent. Every two seconds a gateway also stops the running calls whose tokens have ended.
- **Test.** `LastingWorkTest.aWaitingReaderOfChangesGetsNoLaterWrite`
- **Notes.** Cost: a load or export that outlasts its token now fails. Expiry goes by the gateway's clock, so a commit that is already on its way still applies.
