# A retired primary answers from old data for a minute

Status: open

- **Found by** a tester of backups.
- **How it showed.** After a promotion, readers that still used the old cluster got 200 without the new primary's writes.
- **Cause.** A retired cluster was in a standby's state, and a standby serves queries.
- **Fixed in part.** From a minute after the handover, or at once if it is retired after the promotion, it refuses every read of the newest data with 409 `STANDBY`, and so a reader of the change stream who waits at its end. A read that names its `version` is still right, and is how `backup` reads it. `/ready` fails once it has handed over its last writes.
- **Test.** `PromotionTest.aPrimaryThatIsRetiredAfterThePromotionGivesNoOldAnswers`. For the first minute, `aRetiredPrimaryGivesNoOldAnswers` is expected to fail.
- **Undone.** Refusing at once. An existing check of standbys compares both clusters by queries just after the promotion, as an operator would, and failed. To be right in that minute too, the old primary would have to ask the new one before each answer whether it has taken a write.
- **Not chosen.** Failing `/ready` at the retirement. `promote` reaches the primary through its balancer, which would drop it amid the handover. A second run would then take it for lost.
- **Limit.** A gateway of 0.4.0 still answers.
- **Also.** A write through a gateway that had not yet heard of the retirement got 400. It now gets 409 `STANDBY`.
