# Two tests failed on a busy machine

Status: fixed

- **Found by** two full runs beside other clusters.
- **How it showed.** `RecoveryTest` waited in vain for a drained node's folder to empty. `TrialTest` found, both times, that a trial had done twice its budget of work.
- **Cause.** From the code: a replica node now makes the file `pulse` after a second, which the test did not expect, and usually outran. A run whose store stalls may do twice its limit, and that doubled a trial's whole budget too.
- **Fix.** `RecoveryTest` allows that file. A trial's budget now holds through a stall; only the cut-off of each run is doubled.
- **Test.** Those two. `TrialTest` is unchanged, and meets a stall only by chance. Beside 40 spinning threads it failed 6 times of 25 without the fix, and never with it.
- **Failed attempt.** Raising that test's bound was taken back when an independent test found it less strict.
