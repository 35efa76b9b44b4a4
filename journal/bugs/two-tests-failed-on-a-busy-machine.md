# Two tests failed on a busy machine

Status: fixed

- **Found by** a full run beside other clusters.
- **How it showed.** `RecoveryTest` waited in vain for a drained node's folder to empty. `TrialTest` found that a trial had done twice its budget of work.
- **Cause.** From the code: a replica node now makes the file `pulse` after a second, which the test did not expect, and usually outran. A run whose store stalls may by design do twice its limit, which was just the test's bound.
- **Fix.** `RecoveryTest` allows that file. `TrialTest` keeps its bound on a serving copy, where nothing stalls, and allows three times the budget on the stores. That is looser there.
- **Test.** Those two.
