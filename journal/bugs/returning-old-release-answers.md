# `promote` finished while a retired primary of release 0.4.0 answered

Status: fixed

- **Found by** the developer who fixed [the case in which it is reachable](retired-old-release-answers-for-good.md).
- **How it shows.** A standby is promoted while its primary is lost, and takes writes. The primary returns, and `promote` is run again. That stops the primary's writes, but it stays ready, and answers without the new writes.
- **Cause.** Release 0.4.0 knows no retired state, and takes it for that of a plain standby.
- **Tried.** No request silences that release without harm; the other entry lists those considered. `promote` exits 1, and says to stop its gateways.
- **Fix.** The second run, with `--leave-primary`, took the operator's word that the gateways were stopped. It now asks at each of the primary's addresses, and fails while one answers for a cluster below level 2 that takes no writes.
- **What no command can see.** A primary that is down or cut off during the promotion hears nothing of it, in any release. Keeping clients away from it is a step of the runbook, and an assumption of the promises.
- **Test.** `PromotionTest.promoteFailsWhileAReturnedPrimaryOfAnEarlierReleaseAnswers` and `aRetiredPrimaryOfAnEarlierReleaseGivesNoOldAnswers`. The first replaces an expected failure that asked for the old primary's silence. A proxy stands in for 0.4.0.
