# After a kill, HAProxy closed two connections with no 502

Status: fixed

- **Found by** `BalancersTest`, once in a full run.
- **How it showed.** Of six requests in flight at a gateway's kill, four got 502 and two a closed connection. Many clients then send a write again.
- **Cause.** Java's client sends a request's head and body apart, and HAProxy passed each on at once. If the gateway died between them, HAProxy's write of the body failed, and it ended the exchange with no status (`SD` in its log). Neither suspect was to blame: no server had been marked down, and the inner hop reuses no connection.
- **Fix.** The supplied file waits for a body of up to 128 KiB, and passes the request on in one piece. Longer and chunked bodies are still streamed. Their connection can still close with no status, but in this way only before the gateway has the whole request, which then does nothing.
- **Rejected.** `option http-buffer-request` cures it too, but would hold back the first megabyte of every upload, and end a slow one after a minute.
- **Measured** with stand-in gateways, eight clients, and up to a millisecond or two between head and body:

  | Gateways | File | 502 | Closed with no status |
  |---|---|---:|---:|
  | Killed 60 times | Old | 223 | 10 |
  | They also reset a fifth of their connections | Old | 665 | 1,100 |
  | The same, for five times as long | New | 6,351 | 0 |

- **Test.** `BalancerFilesTest.haproxyPassesOnAShortRequestsHeadOnlyWithItsBody`, which failed before the fix. `BalancersTest` is unchanged.
