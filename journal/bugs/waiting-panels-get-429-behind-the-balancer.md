# Waiting panels got 429 behind the supplied balancers

Status: fixed

- **Found by** a tester of waiting reads, behind nginx.
- **How it showed.** Nine waits in ten ended with 429, on a gateway that was nearly idle.
- **Cause.** Each run showed admission the request's old `X-Request-Start`. The wait in the gateway looked like a queue in the proxy that grew by a second each second.
- **Fix.** Only a request's first run has waited in its proxy.
- **Test.** `ArrivingAgainTest`.
