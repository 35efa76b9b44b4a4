# Quads for a dead store hold up other uploads that name no store

Status: open

- **Found by** a tester of the fixes to loads.
- **How it showed.** Behind four files of quads for a dead store, one-line uploads of N-Quads, JSON-LD and a form to a healthy store got 504.
- **Cause.** Uploads whose store cannot be told before they are read share one lane, and keep their places while they wait for a store.
- **Fix.** [Giving them that lane](quad-loads-wait-in-first-stores-lane.md) freed only the others. Still to try: move an upload to its store's lane once it has been read. It must first give up its place among all loads, or the two lanes could wait for each other.
- **Test.** `LoadsBesideDeadStoreTest.notEvenOtherQuadsThatNameNone`, expected to fail
