# Two idempotency keys from the command line were one

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** Updates under `order-Müller` and `order-Möller` both succeeded, and one applied.
- **Cause.** Java's client sends `?` for a header's characters outside ASCII.
- **Fix.** Such a key is percent-encoded.
- **Test.** `CommandLineTest.keysThatDifferOnlyInAnUmlautAreTwoKeys`
