# Writes were refused while only queries overloaded the gateway

Status: fixed

- **Found by** an independent test of overload.
- **How it showed.** Beside 400 connections of scans, 42 of 45 one-triple inserts got the light lane's 429.
- **Cause.** A write queued in the light lane before it took a place in its own.
- **Fix.** A write enters the lane of writes directly. The check before a body is read, which always asked the light lane, asks the request's own.
- **Test.** `CallTest.aWriteDoesNotQueueWithQueries`
- **Cost.** In a surge of both, writes are no longer shed along with queries, and take a larger share of a loop. It was not measured.
