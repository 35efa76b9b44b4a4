# A revocation that was cut off before its key was recorded applied again

Status: fixed

- **Found by** reading the code.
- **How it showed.** With every store down, a keyed revocation came into force and ended with 503. Its repeat got 404, or ended a new token of that name.
- **Cause.** The change came first, and the key in a second step. Claims had the same gap.
- **Fix.** A claim carries its key. A revocation first notes its token under a key of its own, and a repeat that finds another token, or none, ends nothing.
- **Test.** `LostHistoryTest.aRevocationThatEndedBeforeItsKeyWasRecordedAppliesOnce`, which failed without the fix.
- **Notes.** A pin, and the revocation of the root token, still record the key afterwards: the repeat of one that was cut off, and so never acknowledged, pins or revokes again. Cost: a keyed revocation takes two keys.
