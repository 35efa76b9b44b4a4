# A graph that is replaced regularly gets no serving copy

Status: fixed

- **Found by** an independent test of serving copies.
- **How it showed.** After twenty replacements the catalog counted twenty times its triples, and the data seemed not to fit.
- **Cause.** A write never reads, so clearing a graph subtracted nothing, loading what was there already added it again, and nothing recounted. The same counts could push a whole copy into groups.
- **Fix.** `Recounts`: some seconds after a store has changed, a gateway has its replicas count, and commits a correction if the catalog is over by a fifth and 5,000 quads. That also mends the catalogs of earlier releases. No format changed.
- **Test.** `CopyBuildingTest.aGraphThatWasReplacedOftenStillGetsACopy`
- **Notes.** Two short cuts were considered and not built. A trial build whatever the estimate would have every gateway of a large cluster extract all stores. A cap by the replicas' bytes on disk counts segments that are not merged away yet. Cost: a correction takes a version, and a gateway's counts take up to a hundredth of the time of one replica of each store.
