# An Ed448 certificate ended HTTPS

Status: fixed

- **Found by** tests of deployment.
- **How it showed.** The gateway served it, and every handshake of curl and Python failed.
- **Cause.** The first guess, a key that the JDK cannot sign with, was wrong: it signs. A trace showed that those clients do not offer Ed448.
- **Fix.** Such a certificate is refused, and the former stays. The trial handshake must also succeed now. Cost: a site whose clients all know Ed448 must change its certificate.
- **Test.** `HttpsKeysTest.aKindOfKeyThatClientsLackIsRefused`.
