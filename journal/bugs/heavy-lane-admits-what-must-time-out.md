# The heavy lane let in queries that had to time out

Status: fixed

- **Found by** an independent test of overload.
- **How it showed.** At four times its capacity, 73 queries ended in 504 and 63 were answered.
- **Cause.** The lane asked only how long its first waiter had waited, and not how many wait or how long each takes.
- **Fix.** A lane of fixed width (heavy queries, loads, updates of the same data) multiplies the turns ahead of a newcomer by the median of its last five runs, and refuses it if that wait is too much of its timeout.
- **Test.** `LaneTest.aNarrowLaneLetsInOnlyWhatItCanFinishInTime`
- **Notes.** Until its first run has ended, a lane has only the old rule.
