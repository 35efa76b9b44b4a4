# A nearly full disk ends the states kept for a rollback

Status: open

Found by a tester of the operator's tools. With under 5% of the disk free, a rollback finds no state.

**Cause.** Replicas delete the oldest states to leave room for writes and merges.

**Fix.** None was tried. Keeping them would let deleted data fill the disk and stop the store.

**Test.** `KeptStatesTest.aStateOutlastsANearlyFullDisk`, expected to fail.
