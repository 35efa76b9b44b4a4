# A retired primary answered from old data

Status: fixed

- **Found by** tests of backups.
- **How it showed.** After a promotion, readers that still used the old cluster got 200 without the new primary's writes.
- **Cause.** A retired cluster was in a standby's state, and a standby serves queries.
- **Fix.** It answers reads of the newest data only under [a lease of 8 seconds](../retiring-a-primary.md), which the new primary's first writes wait out. After that they get 409 `STANDBY`, as does a reader who waits at the end of the change stream. A read that names its `version` is still right, and is how `backup` reads it. `/ready` fails at the handover.
- **Cost.** A planned move stops writes for 9 seconds longer.
- **Test.** `PromotionTest.aRetiredPrimaryGivesNoOldAnswers` and `aPrimaryThatIsRetiredAfterThePromotionGivesNoOldAnswers`.
- **Undone.** Refusing at once: readers got errors until their balancer noticed, and a check that compares both clusters just after the promotion failed. Then a minute's grace with no wait on the other side, which left the bug for that minute. It also compared two machines' times of day, so a test with a wrong clock got the old answers later on.
- **Not chosen.** Failing `/ready` at the retirement. `promote` reaches the primary through its balancer, which would drop it amid the handover. A second run would then take it for lost.
- **Limit.** A gateway of 0.4.0 still answers, and so does a primary that `promote` did not reach.
- **Also.** A write through a gateway that had not yet heard of the retirement got 400. It now gets 409 `STANDBY`.
