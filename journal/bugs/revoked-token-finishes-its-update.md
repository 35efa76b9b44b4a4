# A revoked token's running update committed after the revocation

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** An update that waited for a slow `LOAD` erased a write made ten seconds after its token was revoked.
- **Cause.** Rights came from the update's first snapshot, and nothing looked again.
- **Fix.** Gateways stop the running calls of a revoked token. That alone leaves a paused or cut-off gateway, so at level 2 a commit also carries the settings that its token rests on, in its `ReadSet`. The ledger refuses it if one has changed. Making a token is guarded in the same way.
- **Test.** `LastingWorkTest.aRunningUpdateCommitsNothing`, `theLedgerRefusesAWriteThatARevocationOvertook`
- **Notes.** Cost: 40 to 180 bytes in each commit with a token, and 80 for each of its makers. The first form of the test passed without the fix: the operator's write made a new graph, and that conflict had the update look at its token again.
