# Keys' fingerprints confirmed guesses at the hidden part of a write

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** A reader of one store got the fingerprint of a whole update from `/keys`, and tested guesses on a cluster of her own.
- **Cause.** A fingerprint is a plain hash of the text, with the number of stores written.
- **Fix.** In `/keys` and `/changes`, a token without `read` on `*` gets keys without fingerprints, and none of writes that changed no store. A secret salt cannot work: a backup must recognise repeats in a new cluster, so whoever holds it has all that the check needs. Withholding only those of writes to several stores would leave texts that read a hidden one.
- **Test.** `HiddenStoresTest.keysTellNothingOfARequestsTextAndStillStopRepeats`
- **Notes.** Cost: after restoring such a token's backup, a key that is reused for another request counts as a repeat. One bit remains, that a write had a part elsewhere: without it, a repeat of a half-restored write would be acknowledged.
