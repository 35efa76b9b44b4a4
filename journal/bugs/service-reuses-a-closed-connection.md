# `SERVICE` failed on a healthy HTTP/1.0 endpoint

Status: fixed

- **Found by** an independent test of `SERVICE`.
- **How it showed.** Every second request met a closed connection.
- **Cause.** The JDK's client keeps such a connection, and repeats no POST.
- **Fix.** A request that got no answer is repeated once, on a new connection.
- **Test.** `FetcherTest.aQueryThatMeetsAClosedConnectionIsSentAgain`
