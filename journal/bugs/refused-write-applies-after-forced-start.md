# A write that was answered `WRITE_NOT_APPLIED` could apply

Status: fixed

- **Found by** the ledger's simulation, in 5 of 700 storms. It was then given an excuse.
- **How it showed.** A leader logged a write and was lost with its log. The next refused or aborted the write, and the client was told so. A forced start then went on from the lost log, and ran it.
- **Cause.** A refusal binds only the log that has it. It is certain if it is the outcome of the write's only copy, since every log with that entry gives the same. It is not if another copy went unanswered.
- **Fix.** `CommandSender` doubts any refusal of a write that has such a copy. `Attempt` aborts it and tries again as before, but from then on fails only as `WRITE_OUTCOME_UNKNOWN`. An update that is run again for changed reads keeps that doubt. The excuse is deleted.
- **Cost.** A write that is under way at an election, and then fails for another reason, has an unknown outcome even if the ledger loses nothing.
- **Test.** `ForcedStartScenesTest.aWriteThatALostLogMayStillHaveIsNotSaidToHaveFailed`, which failed before the fix. `DoubtfulUpdateTest` has the gateway's part.
