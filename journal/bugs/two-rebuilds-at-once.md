# Two rebuilds at once could both fail, or print a token that did not work

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** In seven of eight pairs.
- **Cause.** Each gave the members its own log name and era, one after another.
- **Fix.** The three commands that restart the ledger take turns, by a lock in the cluster's folder. The second finds the ledger working.
- **Test.** `RebuildTokensTest.twoAtOnceTakeTurns`
- **Notes.** Commands from two copies of the folder are not kept apart.
