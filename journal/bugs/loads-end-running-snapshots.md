# Forty small loads end a running query's snapshot

Status: fixed

- **Found by** an independent test of long answers. An independent test of the memory account showed the same with 100 writes of a megabyte (`long-writes-cut-running-answers`).
- **How it showed.** A join was reset after 29,000 of 200,000 rows, with its snapshot under ten seconds old.
- **Cause.** Each load seals a generation, and a shard kept 32, twelve full deltas or a share of its heap, whatever their age. Nothing held a version between the batches of a join, so any write also cut an answer that ran for over a minute.
- **Fix.** The limits now say only what stays in memory. `PastVersions` moves the rest to `past/`, and reads it back when it is asked for. Every ten seconds a gateway tells all replicas which versions its long requests read, so the one that takes over has them too.
- **Test.** `GracePeriodTest`, `LongSnapshotTest`
- **Notes.** Raising the limit of 32 would have passed this case, and left the others. Pins alone would come too late for a replica that is catching up, and would not bound memory. Cost: segments that were merged away stay on disk for a minute, or while a request reads their version. With 227 loads and as many writes of a megabyte in 85 s, that was 920 MB on each replica. So they may take only a quarter as much as is free; past that, versions end, first those that nobody reads.
