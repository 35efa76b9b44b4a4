# Quads for a dead store hold up other uploads that name no store

Status: fixed

- **Found by** an independent test of the fixes to loads.
- **How it showed.** Behind four files of quads for a dead store, one-line uploads of N-Quads, JSON-LD and a form to a healthy store got 504.
- **Cause.** Uploads whose store cannot be told before they are read share one lane, and keep their places while they wait for a store.
- **Siblings.** So did quads for the dead store that were sent with `store=` of a healthy one, and uploads that had been cancelled. Two dead stores could fill the lane of all loads.
- **Fix.** An upload notes the stores that it writes to as it is read. While others wait for its place, it asks whether those take writes, and if not it leaves its lanes (`UploadWatch`). So does one that was cancelled.
- **Rejected.** Moving each upload to its store's lane once it is read. A large one blocks before that, and healthy ones would queue twice.
- **Test.** `LoadsBesideDeadStoreTest`, `CallTest.aCancelledUploadLeavesItsLaneBeforeItsCommitHasEnded`
- **What remains.** Those that have left still hold buffers, so only one for each 48 MiB of heap may, and at most 32. Further ones keep their places. A cancelled load is still answered only when its commit has ended.
