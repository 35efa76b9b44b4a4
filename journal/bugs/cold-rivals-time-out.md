# Conditional updates time out on a cold cluster (J6)

Status: open

- **Found by** the fault checker.
- **Tried.** 100 increments a second of one counter through eight gateways, with `timeout=5`: half refused, none timed out. With a store paused and the ledger down, none of about 7,500 refusals was late.
- **How it showed.** In seed 9403, one of 8,298 writes: an increment that came 0.6 s after the load began lost to a rival on its own gateway and to one on another, while commits took 3 to 4 s.
- **Cause.** A gateway that has timed no commit assumed half a second.
- **Fixed in part.** Such a gateway refuses a second update of the same data once the first has taken a quarter of a second, unless its timeout is 20 s or more (`WriteGateTest.aGatewayThatHasTimedNoCommitTakesOnlyPatientRivals`).
- **Still open.** Rivals on other gateways show only in their commits, so each cold gateway lets one in.
- **Test.** `WriteGateTest.rivalsOnFourColdGatewaysAreNoMoreThanCanWinInTime`, expected to fail
