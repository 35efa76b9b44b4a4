# A dump that had moved behind a login was read as a stranger

Status: fixed

- **Found by** a tester of the fixes to sources.
- **How it showed.** The old server checked the credential and then answered 301. The new one showed strangers a part, and the refresh deleted 90 of 100 triples.
- **Cause.** Any redirect that a stranger did not get counted as a link that the credential had earned.
- **Fix.** A redirect with no new query is a move if it is permanent or keeps the path, since it then has no room for a signature. A probe that gets 429 or 5xx shows nothing, so it refuses too.
- **Test.** `WholeSourcesTest.norIsOneWhoseOldServerStillAsksForTheCredential`
- **Left.** A temporary redirect that only the credential gets, to another path or with a new query, cannot be told from a signed link.
