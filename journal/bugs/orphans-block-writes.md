# Staged writes left by a crash blocked a shard's writes

Status: fixed

- **Found by** an independent test of writes.
- **How it showed.** After a gateway and the ledger crashed, every write got 429 without end.
- **Cause.** A full backlog refused all staging. Its batches went only below the ledger's floor, which needs a further commit.
- **Fix.** A replica that is asked to stage while it is full first has the ledger abort the small writes that it has held for five seconds (`Evictions`). In the script the first write after the restart is taken.
- **Test.** `WritesThroughFaultsTest.whatADeadGatewayStagedMakesRoomForOtherWrites`
- **Notes.** Evicting on a timer was rejected: a waived store must keep its batches for a rebuild, and no gateway stages on one.
