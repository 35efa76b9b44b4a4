# A rebuild threw away the copy of a store that was down

Status: fixed

- **Found by** an independent test of serving copies.
- **How it showed.** After a load into one store, queries on a dead one went from answers to 503.
- **Cause.** A successor leaves out stores that give no extract, and replaced the old copy all the same.
- **Fix.** A build ends as soon as a store does not answer that the copy in service holds. It is tried again later.
- **Test.** `ServingCopiesTest.aCopyIsNotReplacedByOneThatLacksAStoreWhichIsDown`
- **Notes.** Cost: while that store is down, the stores answer for whatever the old copy cannot follow. A copy whose scope changes is still replaced.
