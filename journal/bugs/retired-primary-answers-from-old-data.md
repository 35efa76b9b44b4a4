# A retired primary stayed ready, and answered from old data

Status: fixed

- **Found by** a tester of backups.
- **How it showed.** After a promotion, readers that still used the old cluster got 200 without the new primary's writes.
- **Cause.** A retired cluster was in a standby's state, and a standby serves queries.
- **Fix.** From its retirement on, it refuses every read of the newest data with 409 `STANDBY`, and so a reader of the change stream who waits at its end. A read that names its `version` is still right, and is how `backup` reads it. `/ready` fails once it has handed over its last writes.
- **Test.** `PromotionTest.aRetiredPrimaryGivesNoOldAnswers`.
- **Not chosen.** Failing `/ready` at the retirement. `promote` reaches the primary through its balancer, which would drop it amid the handover. A second run would then take it for lost.
- **Limit.** A gateway of 0.4.0 still answers.
- **Also.** A write through a gateway that had not yet heard of the retirement got 400. It now gets 409 `STANDBY`.
