# No cold start heeded the note of a store being added

Status: fixed

- **Found by** an independent test of [the fix that caused it](interrupted-add-store-blocks-cold-starts.md).
- **How it showed.** A ledger that was copied during `add-store`, and put back, answered without the new store's acknowledged write.
- **Cause.** The note was made to lapse with its era, on the wrong guess that a cold start begins its era after the roll call. It does so before. The test had built its state by hand, and so agreed with the guess.
- **Fix.** The note does not lapse. One that a killed command leaves behind asks for a majority of the intended nodes, as the store would have.
- **Test.** `RollCallTest.aLedgerThatWasAddingAStoreWaitsForItsNodes`, which now begins a new era first
