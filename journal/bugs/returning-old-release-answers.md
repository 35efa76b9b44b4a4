# A primary of release 0.4.0 that returns after a promotion answers from old data

Status: open

- **Found by** the developer who fixed [the case in which it is reachable](retired-old-release-answers-for-good.md).
- **How it shows.** A standby is promoted while its primary is lost, and takes writes. The primary returns, and `promote` is run again. That stops the primary's writes, but it stays ready, and answers without the new writes.
- **Cause.** Release 0.4.0 knows no retired state, and takes it for that of a plain standby.
- **Tried.** No request silences that release without harm; the other entry lists those considered. `promote` exits 1, and says to stop its gateways.
- **Test.** `PromotionTest.norDoesOneThatReturnsAfterThePromotion` is expected to fail. A proxy stands in for 0.4.0.
