# A PUT to a path with an escape left the store that its name belongs to

Status: fixed

- **Found by** an independent test of [the fix](graph-path-outside-ascii.md) that caused it.
- **How it showed.** Under a prefix that was claimed as `sant%c3%a9/`, a PUT in that spelling made a graph `sant%C3%A9/...` in the default store, where others could read it.
- **Cause.** A new graph always got the normal form, and another spelling counted only if it held a triple.
- **Fix.** A spelling that has a home comes before one that has none. Otherwise a usual spelling is kept, as 0.2.0 kept it.
- **Test.** `GraphStoreTest.aNewGraphHasTheSpellingThatHasAHomeOrElseItsRequests`
