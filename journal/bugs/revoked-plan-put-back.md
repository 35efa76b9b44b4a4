# A revoked plan came back with new counts, and leases crossed unlike gateways

Status: fixed

Found by an earlier run of the fault checker, and by reading the code. The model twice put a shape back on a plan that the guard had just revoked. A gateway that covers part of a shape also took leases from gateways that cover other parts.

**Cause.** After a change of counts the model chose an untried plan whatever had been decided. Partly covered queries share a class with those that run in the stores.

**Fix.** After a return to the baseline, only trials bring in a plan, and after a revocation they must include a duel. A partly covered class is renewed by each gateway for itself.

**Test.** `LearnerTest.newCountsBringBackNoUntriedPlanAfterARevocation` and `aGatewayThatCoversPartOfAShapeTakesNoLeaseFromAnother`. Neither was reproduced on real processes.

**Cost.** More duels where gateways cover parts of a shape; not measured. A first test, through real queries, passed without the fix, and was replaced.
