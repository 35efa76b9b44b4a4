# A store's writer could not load quads into its own graphs

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** The load got a 403 that named the hidden default store.
- **Cause.** A load checked its default graph whether or not a triple went there.
- **Fix.** A graph is checked when a statement goes to it, or when the request names or replaces it. The message calls a hidden store's graph the default graph.
- **Test.** `EndedAccessTest.aWriterLoadsItsOwnGraphsAndIsToldOfNoHiddenStore`
- **Notes.** The first fix did not check a graph that an empty POST named, which got a 201. An independent test of the fix found that.
