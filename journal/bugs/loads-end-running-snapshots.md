# Forty small loads end a running query's snapshot

Status: open

- **Found by** a tester of long answers.
- **How it showed.** A join was reset after 29,000 of 200,000 rows, with its snapshot under ten seconds old.
- **Cause.** Each load seals a generation, and a shard keeps 32, or twelve full deltas, whatever their age. Nothing pins a version between the batches of a join.
- **Fix.** None yet. A running query should pin its version on the replicas, within their memory.
- **Test.** `GracePeriodTest.aVersionOutlastsFortySmallLoads`, expected to fail
- **Notes.** Raising the limit of 32 was considered and not done: it would pass this case, and leave the limit on deltas.
