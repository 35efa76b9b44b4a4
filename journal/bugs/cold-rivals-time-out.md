# Conditional updates time out on a cold cluster (J6)

Status: fixed

- **Found by** the fault checker.
- **Tried.** 100 increments a second of one counter through eight gateways, with `timeout=5`: half refused, none timed out. With a store paused and the ledger down, none of about 7,500 refusals was late.
- **How it showed.** In seed 9403, one of 8,298 writes: an increment that came 0.6 s after the load began lost to a rival on its own gateway and to one on another, while commits took 3 to 4 s.
- **Cause.** A gateway that has timed no commit assumed half a second.
- **Fixed in part.** Such a gateway refuses a second update of the same data once the first has taken a quarter of a second, unless its timeout is 20 s or more (`WriteGateTest.aGatewayThatHasTimedNoCommitTakesOnlyPatientRivals`).
- **The rest.** Rivals on other gateways show only in their commits, so each cold gateway lets one in. An update that has lost two rounds is now refused if neither was as short as its time left (`LostRounds`). Lost rounds also count as waits: see [late refusals](../late-refusals.md).
- **Test.** `WriteGateTest.rivalsOnFourColdGatewaysWinOrAreRefusedInTime`. It replaces a test that four new gateways let in at most two of four updates. They have the same input, so only refusing every new gateway's first update could pass that. The new test has the same times, and also needs two to win.
