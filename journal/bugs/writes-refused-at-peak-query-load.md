# Writes were refused while only queries overloaded the gateway

Status: open

- **Found by** a tester of overload.
- **How it showed.** Beside 400 connections of scans, 42 of 45 one-triple inserts got the light lane's 429.
- **Cause.** A write queued in the light lane before it took a place in its own.
- **Fix.** None yet.
- **Test.** `CallTest.aWriteDoesNotQueueWithQueries`, marked as expected to fail.
