# A source's secret was shown after a redirect

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** A redirect that repeated the token could not be followed. The token was then in the reply, the log and every reader's `source list`.
- **Cause.** Failures named the last address, and the filter took all before "> failed:" for the source's own. It also found only the exact secret.
- **Fix.** `ServerFailure` keeps the gateway's words apart from the server's, and names only the given address. `SecretMask` hides any six bytes of the secret in the server's words, escaped or not.
- **Test.** `SourceLeaksTest.aSecretThatTheServerRepeatsIsNeverShown`
