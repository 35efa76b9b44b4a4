# Two dozen long literals killed every replica, and again at every start

Status: fixed

- **Found by** an independent test of requests near their limits.
- **How it showed.** After 23 acknowledged writes of one 12 MB literal each, three replicas with 600 MB heaps ran out of memory, and did so again after each start.
- **Cause.** A merge gathered a dictionary's block of 16 terms in a doubling array, and copied it into a second one. Two more causes were behind that one:
  a merge held two whole terms for each of its segments, and the versions kept for running queries held up to 32 deltas, whatever their terms weighed.
- **Fix.** A block's text waits in a temporary file past 256 KiB (`BlockText`). Merges and look-ups hold only a term's first 64 KiB, and compare the rest in the file (`TermHead`).
  Deltas are charged to the `MemoryAccount`, a heavy one counts as several while it waits for the disk, and old versions end early when their terms pass a quarter of the heap. The format is unchanged.
- **Test.** `ReplicaMemoryTest.longLiteralsAreMergedAndSurviveARestart`, and `LongTermsTest` for the comparisons.
  A folder that had killed 71a98886 at three starts opened with the same heaps, and gave all 23 literals.
- **Cost.** Long terms are written twice in a merge. Under a stream of very large writes, a query that reaches a replica late may find its version gone.
