# One URL named several graphs

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** PUTs to `/data/café` from curl, a browser and a bare socket left three graphs.
- **Cause.** The path went into the graph's name as it was spelled.
- **Fix.** `GraphPaths` finds a graph under the request's own spelling, the normal form of RFC 3986, and those of curl, of unescaped bytes and of `%7E`.
- **Test.** `GraphStoreTest.everySpellingOfAPathNamesOneGraph` and `aGraphThatWasStoredUnderAnotherSpellingIsStillFound`
- **Failed attempt.** Giving every new graph the normal form [took it out of its store](escaped-path-leaves-its-store.md).
- **Notes.** Two clients that made a graph at the same moment, in two spellings, [made two](path-spellings-race.md).
