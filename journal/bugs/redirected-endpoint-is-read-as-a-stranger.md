# A source that had moved was read as a stranger

Status: fixed

- **Found by** a tester of sources.
- **How it showed.** After a redirect to another port, a refresh deleted the 90 of 100 triples that only the credential shows.
- **Cause.** The credential is rightly dropped at such a redirect, and the answer was then taken for the whole.
- **Fix.** An endpoint with a credential fails at that redirect, also in `SERVICE`. A dump fails if a request with no credential gets the same redirect, and that is permanent or has no signature. A link that the credential has earned is followed.
- **Test.** `WholeSourcesTest.aSourceThatHasMovedIsNotReadAsAStranger`
- **Cost.** One more request for a dump with such a redirect.
