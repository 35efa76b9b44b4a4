# Calls that timed out hid a slowdown

Status: fixed

- **Found by** a tester of named queries.
- **How it showed.** A load took a query from 6 ms to 9 s. Its calls had `timeout=1`, so all failed, and the report said that nothing had slowed.
- **Cause.** A failed call was only counted. It had no time, and noted no load.
- **Fix.** A call that timed out, was cancelled or ran out of memory counts with the time that it had taken, which is a lower bound.
- **Test.** `SlowedQueriesTest`
- **Left.** A call that gets 429 still has no time, since it has not run.
