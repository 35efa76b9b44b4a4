# A clear kept no state for what was loaded just before its commit

Status: fixed

- **Found by** the work on [counting what a write clears](drop-all-cannot-be-rolled-back.md).
- **How it showed.** A graph had one triple when `DROP GRAPH` counted it, and 3,000 when that committed. The clear was no bulk write, so they could not be rolled back.
- **Cause.** The count was of the request's snapshot, and the ledger did not check it.
- **Fix.** A count under 2,000 is noted as a read of the cleared graphs, or of all graphs if a store is emptied as a whole. An insert then makes the write run again, and the right of way keeps it from starving. A load that is a bulk write by its own size neither counts nor reads.
- **Test.** `BulkWritesTest.aClearCountsWhatIsLoadedJustBeforeItsCommit`; `smallClearsOfABusyGraphAllCommitAndAreNone` shows that clears still get through.
- **Cost.** A small clear is a conditional write: it is always staged, and runs again if another write adds to its graph. Emptying a small store with a prefix runs again for an insert into any store.
