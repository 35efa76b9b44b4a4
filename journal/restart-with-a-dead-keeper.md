# Why a full restart waits for a dead keeper

After a full stop, a store counts only when all its keepers answer. No rule can do with a majority. Take one store with keepers a, b and c.

1. All stop cleanly. c is dead. The ledger, a and b start.
2. All stop cleanly, and the disks of the ledger and of b are copied. a stays down. The ledger, b and c start, which a rule for run 1 must allow, and a write is acknowledged. All stop. The two copies are put back. c is slow to start. The ledger, a and b start.

Every running node has the same bytes in both runs, so a mark of a clean stop does not help. In the second, one replica of three has an outdated disk, which the promises allow, and a query would lack an acknowledged write. So the start must wait in both, with an explicit error.

Only an operator knows that c's disk is gone for good. Starting c on an empty folder says so: c is then the failed minority, so a and b are sound. That forces nothing, and ends no token. The message used to offer only a forced start, and now gives this advice first. `RestartScenesTest.aDeadKeeperThatIsStartedEmptyNeedsNoForcedStart` follows it.

A keeper with a full disk can still say what it has, so it [no longer holds up a start](bugs/one-full-disk-blocks-the-restart.md). Nor does a dead one while more than half of the stores are whole. Nor does one dead keeper of four, six or eight: it and a minority of old disks are still fewer than a majority. For three, `RestartScenesTest.oneDeadKeeperOfThreeIsNotWaitedFor` is expected to fail.

With more than half of the stores down, the others take no writes. If they did, the ledger could then lose its disks and start from the other half, without those writes. The same holds for a revocation, which [gateways enforce](bugs/token-outlives-a-refused-revocation.md) but do not acknowledge.

**Turned down: letting gateways vouch for c.** With [their marks](high-water-marks.md), run 2 would need the gateways to be put back too. But the promises assume nothing of gateways' disks, and in 0.4.0 that run waits and loses nothing. So this would trade a wait with an explicit error, which the promises allow, for a new wrong answer. It would also take every gateway, and a dead machine often has one.
