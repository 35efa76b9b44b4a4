# A failed refresh put a --no-copy store's data on gateways

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** A parser's message with a literal was in the log and in each gateway's `.sources` file. A zip entry's name could also forge a line of the log.
- **Cause.** The message was logged, saved and passed on as it was.
- **Fix.** `StatusText` makes all that is kept. It escapes control characters, and for such a store it keeps only the gateway's own words. The caller of the refresh still gets the whole message.
- **Test.** `SourceLeaksTest.aFailureKeepsNoValueOfANoCopyStore`, `SourceLeaksTest.aFailureIsOneLineWhateverTheServerSends`
