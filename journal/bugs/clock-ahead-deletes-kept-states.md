# A clock that was a week ahead deleted every kept state

Status: fixed

Found by an independent test. After eight seconds of a wrong clock, a rollback got 404.

**Cause.** A state's age was the wall clock less its folder's time.

**Fix.** `RunningAges` adds up monotonic time across runs, in a file beside each state. The wall clock has no say.

**Test.** `RollbackCheckpointsTest.aStateLastsSevenDaysOfRunningWhateverTheClockSays`.

**Cost.** Time in which a node is stopped does not count, so deleted data can stay on its disk for longer than a week.
