# `drop-replica` deleted the last live copy

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** Two drops left one dead, empty voter, and no data.
- **Cause.** The ledger went by what the dead node had last reported.
- **Fix.** The command refuses to drop a serving voter unless a majority of those that stay serve. A dropped node keeps its folder until a majority of the shard's voters answer that they serve it.
- **Test.** `RecoveryTest.aDroppedNodeKeepsItsFolderUntilTheOthersServeTheShard`. It failed on the code before the fix. The command's refusal was checked only by a script outside the suite.
- **Notes.** Cost: a folder may go ten seconds later.
