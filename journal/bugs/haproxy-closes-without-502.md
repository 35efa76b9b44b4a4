# After a kill, HAProxy closed connections with no 502

Status: fixed

- **Found by** `BalancersTest`, in two full runs.
- **How it showed.** After a gateway's kill, four requests got 502 and one or two a closed connection. Many clients then send a write again.
- **Cause.** `on-marked-down shutdown-sessions`. For five seconds after the kill, most new requests first tried the dead gateway, were refused, and went to the other. When HAProxy then marked it down, it closed those that were just trying it (`DC` in its log). That was seen in 2 of 12 kills of a real gateway.
- **Fix.** A second backend drops a gateway after two failed checks, and takes the new requests until the first has dropped it too. So none is connecting when the sessions end.
- **Cost.** The file names each gateway twice, and each is checked twice a second. If a second gateway pauses just then, requests from that time fail after two checks instead of five. At first they waited until it resumed, which `BalancerFilesTest` now rules out.
- **Rejected.** Trying such a request again, since a close with no status does not prove that it was never sent. One more inner hop, which would give 502 to requests that can succeed.

## The wrong guess, which was a bug too

The first trace used stand-in gateways that came back too soon to be marked down. It found another silent close, and the test failed again after that was fixed.

- **Cause.** Java's client sends a request's head and body apart. If the gateway died between them, HAProxy's write failed, and it sent no status (`SD`).
- **Fix.** It waits for a body of up to 128 KiB, and passes the request on in one piece. Longer and chunked bodies are still streamed. Their connection can still close in this way, but only before the gateway has the whole request, which then does nothing.
- **Rejected.** `option http-buffer-request` would hold back the first megabyte of every upload, and end a slow one after a minute.

## Evidence

With stand-in gateways and eight clients, as requests with 502 / with no status:

| Fault | Before | After |
|---|---:|---:|
| 22 kills, each long enough to be marked down | 95 / 5 | 91 / 0 |
| A reset after a fifth of all requests; the later run was five times as long | 665 / 1,100 | 6,351 / 0 |

`BalancerFilesTest.haproxyAvoidsADeadGatewayBeforeItFailsItsRequests` and `haproxyPassesOnAShortRequestsHeadOnlyWithItsBody` did not pass before their fixes. `BalancersTest` is unchanged.
