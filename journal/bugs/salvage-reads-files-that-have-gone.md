# A salvage failed on a file that its replica had just replaced

Status: fixed

- **Found by** CI, in which `LostCommitsTest.norOnceItsShardHasBeenSplit` failed once.
- **How it showed.** Just after a fence, a salvage stopped with "a replica's disk failed" for a segment that was no longer there. Nothing had been changed.
- **Cause.** A salvage lists the nodes' files first, and replicas work on until they hear of the fence. The export listed them anew once, and the saving of patches never.
- **Fix.** Both list them anew, for up to 20 s after the first failure. Patches are still saved against the ledger's state that the export saw.
- **Cost.** A disk that has really failed is reported 20 s later.
- **Test.** `LostCommitsTest.itsWritesAreSavedThoughFilesMoveAfterTheExport`.
