# One URL named several graphs

Status: fixed

- **Found by** a tester of the clients.
- **How it showed.** PUTs to `/data/café` from curl, a browser and a bare socket left three graphs.
- **Cause.** The path went into the graph's name as it was spelled.
- **Fix.** `GraphPaths` names a new graph by the normal form of RFC 3986. A graph that exists under the request's own spelling, or under that of curl, of unescaped bytes or of `%7E`, is still found.
- **Test.** `GraphStoreTest.everySpellingOfAPathNamesOneGraph` and `aGraphThatWasStoredUnderAnotherSpellingIsStillFound`
- **Cost.** A new graph that curl makes at `/data/café` has `%C3%A9` in its IRI, where it had `%c3%a9`.
