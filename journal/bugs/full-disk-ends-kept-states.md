# A nearly full disk ends the states kept for a rollback

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** With under 5% of the disk free, a rollback found no state.
- **Cause.** Replicas then deleted every state, even one whose files the live data shares, and though 5% of a large disk is plenty.
- **Fix.** That rule is gone. States give way only while those of a node hold more bytes of their own than are free, so deleted data still cannot fill the disk.
- **Test.** `RollbackCheckpointsTest.aFullDiskEndsOnlyTheStatesBeforeWritesThatChangedLittle`
