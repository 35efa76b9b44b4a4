# A clear kept no state for what was loaded just before its commit

Status: fixed

- **Found by** the work on [counting what a write clears](drop-all-cannot-be-rolled-back.md).
- **How it showed.** A graph had one triple when `DROP GRAPH` counted it, and 3,000 when that committed. The clear was no bulk write, so they could not be rolled back.
- **Cause.** The count was of the request's snapshot, and the ledger did not check it.
- **Fix.** A count under 2,000 is noted as a read of the cleared graphs, or of all graphs if a store is emptied as a whole. Any one write that could make up the rest changes it: one of over 1,024 quads, or any insert if no more than that is missing. The clear then runs again, up to three times. A load that is a bulk write by its own size neither counts nor reads. Several small writes together are [still missed](small-writes-before-clear-not-counted.md).
- **Test.** `BulkWritesTest.aClearCountsWhatIsLoadedJustBeforeItsCommit`; `smallClearsOfABusyGraphAllCommitAndAreNone` shows that clears still get through.
- **Cost.** A small clear is a conditional write, so it is always staged, and may run four times.
