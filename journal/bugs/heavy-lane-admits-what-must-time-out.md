# The heavy lane let in queries that had to time out

Status: open

- **Found by** a tester of overload.
- **How it showed.** At four times its capacity, 73 queries ended in 504 and 63 were answered.
- **Cause.** The lane asked only how long its first waiter had waited, and not how many wait or how long each takes.
- **Fix.** None yet.
- **Test.** `LaneTest.aNarrowLaneLetsInOnlyWhatItCanFinishInTime`, marked as expected to fail.
