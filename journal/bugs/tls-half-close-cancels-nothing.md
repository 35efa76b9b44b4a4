# The half-close of TLS cancelled nothing

Status: fixed

- **Found by** tests of deployment.
- **How it showed.** An update ran on and applied after `close_notify`.
- **Cause.** Netty reports that as an event, and leaves the channel open.
- **Fix.** The event closes the connection.
- **Test.** `HttpServerTest.theHalfCloseOfTlsCancelsARequest`.
