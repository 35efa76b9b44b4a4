# A retired primary of release 0.4.0 goes on answering with old data

Status: fixed

- **Found by** tests of the recent fixes.
- **How it showed.** A standby on 0.5.0 was promoted while its primary was on 0.4.0. Fifteen seconds after the new primary's first write, the old one was ready, and answered with the overwritten value.
- **Cause.** Release 0.4.0 knows no retired state, and takes it for that of a plain standby. So it refuses writes, and answers queries without end. By reading, so do the old gateways of a primary that is halfway through its upgrade.
- **What cannot be done.** No request silences 0.4.0 without harm. Its queries and `/ready` never read the standby's state, and it takes no settings over HTTP. Revoking every token would not stop the root token or an open cluster, and emptying its stores would give wrong answers too. But its answers are right until the new primary takes a write.
- **Fix.** `/stores` gives the cluster's level. Below level 2, `promote` retires the primary and fetches its last writes, and then exits 1 with the standby not yet promoted. It says to stop the old gateways, and to run it again with `--leave-primary`. Refusing before the handover would lose the last writes once the gateways are stopped.
- **Cost.** Between the two commands both clusters have the same data, and neither takes writes. A primary whose nodes are all upgraded, but not yet its level, is treated alike. A lost primary, and a backup that 0.4.0's own command takes, need no second command, since nothing is contacted.
- **Limit.** If the old primary returns after a promotion, `promote` stops its writes and fails with the same advice, but [cannot stop its answers](returning-old-release-answers.md).
- **Test.** `PromotionTest.aRetiredPrimaryOfAnEarlierReleaseGivesNoOldAnswers`, in which a proxy stands in for 0.4.0. The case was also run with the real release.
