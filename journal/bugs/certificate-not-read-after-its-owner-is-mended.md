# A certificate that was unreadable for a moment was never served

Status: fixed

- **Found by** tests of deployment.
- **How it showed.** After `cp` and then `chown`, the old one stayed until a restart.
- **Cause.** Files counted as seen before they had loaded.
- **Fix.** They are tried until they load, with one warning.
- **Test.** `HttpsKeysTest.filesThatCouldNotBeReadAreTriedAgain`.
