# A store's writer could not load quads into its own graphs

Status: fixed

- **Found by** a tester of access rights.
- **How it showed.** The load got a 403 that named the hidden default store.
- **Cause.** A load checked its default graph whether or not a triple went there.
- **Fix.** A graph is checked when a statement goes to it, or when it is replaced. The message calls a hidden store's graph the default graph.
- **Test.** `EndedAccessTest.aWriterLoadsItsOwnGraphsAndIsToldOfNoHiddenStore`
