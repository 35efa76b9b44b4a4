# The command line did not say that a write behind a proxy was in doubt

Status: fixed

- **Found by** the work on other fixes, from a lead.
- **How it showed.** When a proxy answered 502 or 504, a command printed only `answered with HTTP status 502`, though its write may have been applied.
- **Cause.** Any answer that was not a gateway's own got that one line.
- **Fix.** For 502 to 504 it says that the proxy got no answer from a gateway, and, unless the request was a GET, that a write may or may not have been applied.
- **Test.** `GatewayClientTest.aProxysFailureIsExplained`
