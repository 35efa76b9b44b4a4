# Loads of quads for a silent store hold up uploads to the first store

Status: fixed

- **Found by** an independent test of loads and overload.
- **How it showed.** Beside four N-Quads files for a paused store, a PUT of one triple to a healthy one got 504.
- **Cause.** An upload that names no store or graph waited in the default store's lane.
- **Fix.** Unless its syntax has only triples, it waits in a lane for such uploads. Those can still wait for each other.
- **Test.** `LoadsBesideDeadStoreTest.neitherDoQuadsThatWaitForItAndNameNoStore`
- **Notes.** Moving it to the lane of the first graph that it names was considered and not done: hundreds could then wait there, each with its parser's threads and buffers.
