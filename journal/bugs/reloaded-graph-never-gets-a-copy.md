# A graph that is replaced regularly gets no serving copy

Status: open

- **Found by** a tester of serving copies.
- **How it showed.** After twenty replacements the catalog counted twenty times its triples, and the data seemed not to fit.
- **Cause.** Clearing a graph subtracts nothing from the counts, and nothing recounts.
- **Fix.** None yet. It needs replicas to report their real counts, and a commit that sets them.
- **Test.** `CopyBuildingTest.aGraphThatWasReplacedOftenStillGetsACopy`, expected to fail
- **Notes.** Two short cuts were considered and not built. A trial build whatever the estimate would have every gateway of a large cluster extract all stores. A cap by the replicas' bytes on disk counts segments that are not merged away yet.
