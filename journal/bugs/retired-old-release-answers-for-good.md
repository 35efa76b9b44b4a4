# A retired primary of release 0.4.0 goes on answering with old data

Status: open

- **Found by** a tester of the recent fixes.
- **How it showed.** A standby on 0.5.0 was promoted while its primary was on 0.4.0. Fifteen seconds after the new primary's first write, the old one was ready, and answered with the overwritten value.
- **Cause.** Release 0.4.0 knows no retired state, and takes it for that of a plain standby. So it refuses writes, and answers queries without end. By reading, so do the old gateways of a primary that is halfway through its upgrade.
- **What is left.** No fix was tried, for lack of time. `promote` could refuse to finish while a primary below level 2 answers, but `/standby` does not tell it the level. For now `promote` and the upgrade guide say to stop such gateways, which is only a warning.
- **Test.** `PromotionTest.aRetiredPrimaryOfAnEarlierReleaseGivesNoOldAnswers` is expected to fail. It does not run 0.4.0: a proxy turns the retired state into a plain standby's. The tester used the real release.
