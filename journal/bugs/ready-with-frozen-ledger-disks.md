# `/ready` stays 200 while all the ledger's disks are frozen

Status: fixed

- **Found by** reading, while a related bug was fixed.
- **Cause.** It asked whether the leader takes commands, which needs no disk. Writers ask the same, so refusing that would turn them away from a ledger that is only slow.
- **Fix.** It also asks the members whether they can sync. One that has waited four seconds for its disk says no, and is not ready in `cluster status`. An idle member syncs a byte each second, so this shows without a write.
- **Test.** `SlowLeaderTest.aLeaderThatCannotSyncDoesNotCountAsTakingCommands` and `disksThatFreezeWhileNothingIsWrittenAreNoticedOnceTheyAreAMajority`
