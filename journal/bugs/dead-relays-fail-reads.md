# A node whose three relays died failed reads, although it could reach the members

Status: fixed

- **Found by** a reading of the design.
- **How it showed.** With twelve relays, a read failed as `LEDGER_UNREACHABLE` after 1.7 s.
- **Cause.** A node turns to the members after 0.2 s for each of the cluster's relays, and a read gave up sooner.
- **Fix.** A read goes on waiting while all three are silent, since the members will then be asked.
- **Cost.** On a node that is cut off from everything, the first read fails that much later.
- **Test.** `RelayTest.aReadOutlastsTheWaitForThreeDeadRelaysOfMany`
