# `/ready` stays 200 while all the ledger's disks are frozen

Status: open

- **Found by** reading, while a related bug was fixed.
- **Cause.** It asks whether the leader takes commands, which needs no disk. No fix was tried: refusing that question would also turn writers away from a ledger that is only slow.
- **Test.** `SlowLeaderTest.aLeaderThatCannotSyncDoesNotCountAsTakingCommands`, expected to fail.
