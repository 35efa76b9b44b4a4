# An unpin succeeded and was ignored

Status: fixed

Found by an independent test of learning. On a gateway that had restarted with the planners down, `shapes unpin` exited with 0, and the pin came back.

**Cause.** The gateway numbered the decision from its own empty memory, and answered before the log had it.

**Fix.** `pin`, `unpin` and `forget` first hear all of the shape's planners that answer, and succeed only once one has stored the decision. The history now shows an unpin as `unpinned`, where it named the baseline.

**Test.** `LearnerTest.anUnpinEitherOutranksTheStoredPinOrFails`.

**Cost.** With no planner up, the commands act locally but fail with 503. If the planner that stored a pin is down, and the only one that is up has not yet heard of it, an unpin from a fresh gateway can still lose.
