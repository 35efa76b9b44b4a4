# A waived store does not bring back what it alone kept of other stores

Status: open

- **Found by** a tester who compared `LoneWitnessTest` with its form in 0.3.0.
- **How it shows.** The ledger loses its disks, and a forced start waives the only stores that had kept its last entries. Then they return.
  - An acknowledged `drop-store` of a store that was down stays undone, and that store serves its data. 0.3.0 dropped it again, unless it had been written to since.
  - A write to another store, which was never acknowledged but which a query saw in a serving copy, stays absent. 0.3.0 failed this too.
- **Cause.** A returning keeper fences only the stores that it keeps, and sets the rest of its tail aside. Histories are never merged.
- **Not tried.** The keeper could have those other stores fenced too. That would stop a store that lacks no acknowledged write, and a salvage has no export for a store that its lost branch dropped.
- **Tests,** expected to fail: `LoneWitnessTest.withNoLaterWriteThatDropComesBackWithTheWaivedStore` and `sinceAQuerySawThatWriteItComesBackWithTheWaivedStore`.
